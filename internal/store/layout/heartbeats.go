package layout

// Heartbeats shows how far the store has seen each relay's book.
const Heartbeats = root + "heartbeats/" // + relay
