package lesson

// growBond passes on TURN's request for more connections, as an offer with new credentials.
func (l *Lesson) growBond(s *Session) {
	if s.media.TakeBondRequest() {
		s.party.AllowICERestart()
		l.sendOffers()
	}
}
