// The types of a lesson's report.

/** @typedef {{from: string, until: string}} Period */
/** @typedef {{freezes: number, frozen_ms: number, concealed_ms: number}} Playback what a member's own browser counted */
/** @typedef {Period & Playback & {cause: string, member?: string, text: string}} Incident */
/** @typedef {{time: string, type: string, relay: string, from?: string, reason?: string}} ReportEvent */
/**
 * @typedef {{id: string, name?: string, role?: string, diagnosis?: string, incidents?: Incident[], events?: ReportEvent[],
 *   totals?: Playback & {seconds: number, loss: number, uplink_loss: number, resends: number}, samples?: import("./api.js").Sample[]}} MemberReport
 */
/** @typedef {Partial<Period> & {room: string, members: MemberReport[], lessons: Period[], missing?: string[]}} Report */

export {};
