/** Why a join, a lesson or a device failed. Programs read `code`; `message` is for logs. */
export class LessonError extends Error {
  /**
   * @param {string} code
   * @param {string} message
   * @param {ErrorOptions & {reason?: string}} [options]
   */
  constructor(code, message, options) {
    super(message, options);
    this.name = "LessonError";
    this.code = code;
    /** Which part of the way to the relay failed, if the code is `unreachable`. */
    this.reason = options?.reason;
  }
}
