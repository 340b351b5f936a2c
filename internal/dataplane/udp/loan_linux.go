package udp

// Lend lets Receive leave SRTP and SRTCP in the ring of a FastPath, and skip their UDP checksums, which
// their tags make needless. Such Data cannot be written to, and is valid until Return. Call it after OpenFastPath.
func (c *Conn) Lend() {
	if c.fast != nil {
		c.fast.lends = true
	}
}

func isSRTP(datagram []byte) bool {
	const version = 2
	return len(datagram) > 0 && datagram[0]>>6 == version
}

// Loan is all that has been lent so far.
func (c *Conn) Loan() Loan {
	if c.fast == nil {
		return 0
	}
	return Loan(c.fast.ring.Position())
}

// Overdrawn reports that so much is lent that the ring may soon lack room.
func (c *Conn) Overdrawn() bool { return c.fast != nil && c.fast.ring.Crowded() }

// Return ends a Loan, and all earlier ones.
func (c *Conn) Return(loan Loan) {
	if c.fast != nil {
		c.fast.ring.Release(uint64(loan))
	}
}
