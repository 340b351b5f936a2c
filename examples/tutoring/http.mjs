// What a web framework would do.

import { readFile } from "node:fs/promises";
import { extname } from "node:path";

/** @import { IncomingMessage, RequestListener } from "node:http" */
/** @typedef {{status: number, type: string, body: string | Buffer}} Reply */

const MAX_BODY_BYTES = 1 << 20;
/** @type {Record<string, string>} */
const TYPES = { ".html": "text/html", ".css": "text/css", ".js": "text/javascript" };

/** An error whose message is for the user. */
export class HTTPError extends Error {
  /**
   * @param {number} status
   * @param {string} message
   */
  constructor(status, message) {
    super(message);
    this.status = status;
  }
}

/** @type {(value: unknown, status?: number) => Reply} */
export const json = (value, status = 200) => ({ status, type: "application/json", body: JSON.stringify(value) });

/**
 * @param {URL} directory
 * @param {string} path
 * @returns {Promise<Reply>}
 */
export async function file(directory, path) {
  const isPlain = /^([\w-]+\/)*[\w-]+\.(html|css|js)$/.test(path);
  const body = isPlain && (await readFile(new URL(path, directory)).catch(() => null));
  if (!body) throw new HTTPError(404, "There is no such page.");
  return { status: 200, type: TYPES[extname(path)], body };
}

/** @param {IncomingMessage} request */
export async function readBody(request) {
  const chunks = [];
  let size = 0;
  for await (const chunk of request) {
    size += chunk.length;
    if (size <= MAX_BODY_BYTES) chunks.push(chunk);
  }
  if (size > MAX_BODY_BYTES) throw new HTTPError(413, "The request is larger than 1 MiB.");
  return Buffer.concat(chunks);
}

/**
 * @param {IncomingMessage} request
 * @returns {Promise<Record<string, unknown>>}
 */
export async function readJSON(request) {
  // Another site's form cannot send this type.
  if (!request.headers["content-type"]?.startsWith("application/json")) throw new HTTPError(415, "Send application/json.");
  const body = await readBody(request);
  try {
    return { ...JSON.parse(body.toString()) };
  } catch {
    throw new HTTPError(400, "The request is not JSON.");
  }
}

/**
 * @param {(request: IncomingMessage, path: string) => Promise<Reply>} route
 * @returns {RequestListener}
 */
export function listener(route) {
  return async (request, response) => {
    const { status, type, body } = await route(request, String(request.url).split("?")[0]).catch((error) => {
      if (error instanceof HTTPError) return json({ error: error.message }, error.status);
      console.error(error);
      return json({ error: "Something went wrong on our side. Please try again." }, 500);
    });
    response.writeHead(status, { "Content-Type": `${type}; charset=utf-8` }).end(body);
  };
}
