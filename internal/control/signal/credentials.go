package signal

import (
	"crypto/rand"
	"errors"
	"time"

	"github.com/brightbay/brightrelay/internal/control/lesson"
	"github.com/brightbay/brightrelay/internal/control/protocol"
	"github.com/brightbay/brightrelay/internal/control/token"
)

// A connected member's token is renewed so long before its end, and for so long.
const renewBefore, renewFor = 10 * time.Minute, 20 * time.Minute

// credentials is a lesson.Credentials.
type credentials struct{ *Config }

func (credentials) SessionID() string { return rand.Text() }

func (c credentials) ICEServers(sessionID string) []protocol.ICEServer {
	if c.Config.ICEServers == nil {
		return nil
	}
	return c.Config.ICEServers(sessionID)
}

func (c credentials) Renew(claims token.Claims, outdated bool) (string, token.Claims) {
	if now := c.Clock.Now(); claims.Expires.Sub(now) <= renewBefore {
		claims.Expires = now.Add(renewFor)
	} else if !outdated || !c.keysAgree() { // some relay would refuse the new one
		return "", claims
	}
	signed, err := c.Tokens.Sign(claims)
	if err != nil {
		c.Log.Error("cannot renew a token", "error", err)
	}
	return signed, claims
}

func (c *Config) keysAgree() bool { return c.JudgesTokens == nil || c.JudgesTokens() }

// verify reads a token. One that has only expired is refused, but its claims still show who leaves.
func (c *Config) verify(text string) (token.Claims, *protocol.Error) {
	// A token's expiry is final, so it must not be judged by a clock that the peers may yet outvote.
	if !c.Clock.Settled() {
		return token.Claims{}, protocol.NewError(protocol.CodeUnavailable, "this relay has not joined the cluster yet")
	}
	switch claims, err := c.Tokens.Verify(text, c.Clock.Now()); {
	case err == nil:
		return claims, nil
	case errors.Is(err, token.ErrExpired):
		return claims, protocol.NewError(protocol.CodeBadToken, err.Error())
	case errors.Is(err, token.ErrInvalid) && !c.keysAgree():
		return token.Claims{}, protocol.NewError(protocol.CodeUnavailable, "this relay does not have the token key of all the others")
	default:
		return token.Claims{}, protocol.NewError(protocol.CodeBadToken, err.Error())
	}
}

func (c *Config) keyOf(text string) lesson.TokenKey {
	switch {
	case c.Tokens.IsCurrent(text):
		return lesson.CurrentKey
	case c.Tokens.IsAhead(text):
		return lesson.NextKey
	}
	return lesson.EarlierKey
}
