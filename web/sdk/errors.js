/** Why a join, a lesson or a device failed. Programs read `code`; `message` is for logs. */
export class LessonError extends Error {
  /**
   * @param {string} code
   * @param {string} message
   * @param {ErrorOptions & {reason?: string, at?: string | Date, members?: string[]}} [options]
   */
  constructor(code, message, options) {
    super(message, options);
    this.name = "LessonError";
    this.code = code;
    /** Which part of the way to the relay failed, if the code is `unreachable`. */
    this.reason = options?.reason;
    /** When the room opens, if the code is `not_open`, or when it closed, if it is `closed`. */
    this.at = options?.at ? new Date(options.at) : undefined;
    /** Who may have missed a message, if the code is `undelivered`. All others have it. */
    this.members = options?.members;
  }
}
