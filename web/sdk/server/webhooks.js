/**
 * @typedef {{room: string, lesson?: string, metadata?: object, member?: string, stay?: import("./api.js").Stay, started?: string,
 *   attendance?: import("./api.js").Attendance, further?: boolean, location?: string}} EventData the event's type says which it has
 */
/** @typedef {{id: string, type: string, timestamp: string, data: EventData}} WebhookEvent its repeats have the same `id` */

/** An older request may be a replay. */
const TOLERANCE_S = 300;

const fromBase64 = (/** @type {string} */ text) => Uint8Array.from(atob(text), (letter) => letter.charCodeAt(0));

/**
 * Returns the event of a request in the form of Standard Webhooks, or rejects if it was not signed lately with this secret.
 * @param {string} secret a line of webhook.key
 * @param {Headers | Record<string, string | string[] | undefined>} headers
 * @param {string | Uint8Array | ArrayBuffer} body as it came, and not parsed
 * @returns {Promise<WebhookEvent>}
 */
export async function verifyWebhook(secret, headers, body) {
  if (typeof body !== "string" && !(body instanceof Uint8Array || body instanceof ArrayBuffer)) {
    throw new TypeError("a webhook's body must be as it came, and not parsed");
  }
  const [, encoded] = /^(?:whsec_)?([A-Za-z0-9+/]{16,}={0,2})$/.exec(String(secret).trim()) ?? [];
  if (!encoded) throw new TypeError("secret must be one line of webhook.key");
  const all = typeof headers.entries === "function" ? [...headers.entries()] : Object.entries(headers);
  const [id, sent, signatures] = ["id", "timestamp", "signature"].map((part) => String(all.find(([name]) => name.toLowerCase() === `webhook-${part}`)?.[1] ?? ""));
  if (!id || !/^\d+$/.test(sent)) throw new Error("the request lacks a webhook's headers");
  if (Math.abs(Date.now() / 1000 - Number(sent)) > TOLERANCE_S) throw new Error("the webhook's time is over five minutes from this machine's");

  const bytes = typeof body === "string" ? new TextEncoder().encode(body) : new Uint8Array(body);
  const signed = await new Blob([`${id}.${sent}.`, bytes]).arrayBuffer();
  const key = await crypto.subtle.importKey("raw", fromBase64(encoded), { name: "HMAC", hash: "SHA-256" }, false, ["verify"]);
  for (const [, signature] of signatures.matchAll(/(?:^| )v1,([A-Za-z0-9+/]{43}=)/g)) {
    if (await crypto.subtle.verify("HMAC", key, fromBase64(signature), signed)) return { ...JSON.parse(new TextDecoder().decode(bytes)), id };
  }
  throw new Error("the webhook's signature is wrong");
}
