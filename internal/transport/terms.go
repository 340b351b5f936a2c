package transport

import "errors"

// Terms is what any offer says of its connection. The gateway answers offers, where a relay makes them.
type Terms struct {
	ICE         Credentials
	Fingerprint Fingerprint
	// StartsDTLS says that the offerer insists on being the DTLS client, and EitherRole that it leaves the choice.
	StartsDTLS, EitherRole bool
}

// ParseTerms refuses an offer that a lite agent on one port could not serve.
func ParseTerms(offer string) (Terms, error) {
	d, err := parseDescription(offer)
	switch {
	case err != nil:
		return Terms{}, err
	case d.shared("ice-lite") != nil:
		return Terms{}, errors.New("need full ICE, because the gateway is lite")
	case !has(d.MediaDescriptions[0], "rtcp-mux"):
		return Terms{}, errors.New("need a=rtcp-mux")
	}
	return Terms{d.ice, d.fingerprint, d.attribute("setup") == "active", d.attribute("setup") == "actpass"}, nil
}
