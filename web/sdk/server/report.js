// The types of a lesson's report.

/** @typedef {{from: string, until: string}} Period */
/** @typedef {{freezes: number, frozen_ms: number, concealed_ms: number}} Playback what a member's own browser counted */
/** @typedef {Partial<Record<"camera" | "thumbnail" | "cover" | "screen" | "audio" | "resend" | "probe" | "feedback", number>>} SentBytes by cause */
/** @typedef {Period & Playback & {cause: string, member?: string, text: string}} Incident */
/** @typedef {{time: string, type: string, relay: string, from?: string, reason?: string}} ReportEvent */
/**
 * @typedef {{id: string, name?: string, role?: string, diagnosis?: string, incidents?: Incident[], events?: ReportEvent[],
 *   totals?: Playback & {seconds: number, loss: number, uplink_loss: number, resends: number, sent_bytes?: SentBytes}, samples?: import("./api.js").Sample[]}} MemberReport
 */
/** @typedef {Partial<Period> & {room: string, members: MemberReport[], sent_bytes?: SentBytes, lessons: Period[], missing?: string[]}} Report */

export {};
