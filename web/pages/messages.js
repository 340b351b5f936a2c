// What the classroom says to a student, by LessonError code.

/** @type {Record<string, string>} */
const DEVICE_PROBLEMS = {
  denied: "Your browser is blocking the $. Allow it next to the address bar, then press its button below.",
  refused: "Your system is blocking the $. Allow this browser to use it in the system's settings, then press its button below.",
  missing: "We can't find a $. Plug one in, then press its button below.",
  busy: "Your $ didn't start. Close other apps that use it, then press its button below.",
  unsupported: "This browser can't use the $ on this page.",
  forbidden: "Your tutor has turned your $ off.",
  screen_audio_unavailable: "This classroom can't share sound yet. The others see your screen, but don't hear it.",
  screen_audio_forbidden: "Your tutor has muted you, so your screen is shared without its sound.",
  screen_forbidden: "Your tutor has stopped your screen sharing.",
  screen_denied: "Nothing was shared. If you did pick a screen, allow this browser to record it in your system's settings.",
  screen_refused: "Your system is blocking screen sharing. Allow this browser to record the screen in its settings.",
  screen_missing: "There is no screen to share. Check that your system allows this browser to record it.",
};

const UNREACHABLE = { title: "We can't reach your lesson", advice: "Check your internet connection, and that you have the whole link. Then try again.", retry: true };
const BLOCKED = { title: "This network blocks video calls", advice: "Ask whoever runs it to let this site through, or try another network.", retry: true };

/** @type {Record<string, {title: string, advice: string, retry?: boolean}>} */
const ENDINGS = {
  left: { title: "You left the lesson", advice: "See you next time!", retry: true },
  page_hidden: { title: "You left the lesson", advice: "You can go straight back in.", retry: true },
  removed: { title: "You are no longer in this lesson", advice: "If that seems wrong, ask your tutor for a new link." },
  replaced: { title: "You joined somewhere else", advice: "The lesson goes on in your other tab or device.", retry: true },
  not_open: { title: "This lesson hasn't opened yet", advice: "You can join from $.", retry: true },
  closed: { title: "This lesson has ended", advice: "It closed on $." },
  ended: { title: "This lesson has ended", advice: "See you next time!", retry: true },
  no_room: { title: "This lesson is over", advice: "If you expected it to be on, ask your tutor for a new link." },
  bad_token: { title: "This link doesn't work", advice: "It may be incomplete or too old. Ask your tutor for a new one." },
  no_link: { title: "You need a lesson link", advice: "Open the link that your tutor sent you." },
  room_full: { title: "This lesson is full", advice: "It has room for eight people. Try again when someone has left.", retry: true },
  full: { title: "All classrooms are busy", advice: "Try again in a minute.", retry: true },
  unreachable: UNREACHABLE,
  no_connection: UNREACHABLE,
  relay_unavailable: { title: "Your classroom isn't ready", advice: "Your connection works. Try again in a minute.", retry: true },
  udp_blocked: BLOCKED,
  media_blocked: BLOCKED,
  websocket_blocked: BLOCKED,
  local_network_denied: { title: "Your browser blocks this lesson", advice: "Allow this site to use your local network, in the site's settings. Then try again.", retry: true },
};

/** @param {string} code such as camera_denied */
export function deviceProblem(code) {
  const [device, problem] = code.split("_");
  return (DEVICE_PROBLEMS[code] ?? DEVICE_PROBLEMS[problem] ?? DEVICE_PROBLEMS.busy).replace("$", device);
}

/**
 * @param {string} code
 * @param {Date} [at] when the room opens, or closed
 */
export function ending(code, at) {
  const known = ENDINGS[code === "closed" && !at ? "ended" : code] ?? { title: "Something went wrong", advice: `Please try again. (${code})`, retry: true };
  return at ? { ...known, advice: known.advice.replace("$", at.toLocaleString([], { dateStyle: "full", timeStyle: "short" })) } : known;
}

/**
 * What a tutor is told when a change to someone has failed.
 * @param {string} code
 * @param {string} name
 */
export function callProblem(code, name) {
  if (code === "pending") return `The change for ${name} is saved, but may not have reached everyone yet.`;
  return `The change for ${name} didn't go through. Please try again. (${code})`;
}
