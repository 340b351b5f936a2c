package negotiate

import "github.com/brightbay/brightrelay/internal/transport"

// restart is how far a restart of the client's ICE has come. The relay's own credentials never change.
type restart uint8

const (
	noRestart restart = iota
	restartDue
	restartOffered
)

// AllowICERestart makes an offer due, whose answer may have new ICE credentials.
func (p *Party) AllowICERestart() { p.restart = max(p.restart, restartDue) }

// AllowsICERestart reports whether the last offer is such a one.
func (p *Party) AllowsICERestart() bool { return p.restart == restartOffered }

// ICE is the client's credentials in its last answer.
func (p *Party) ICE() transport.Credentials { return p.ice }
