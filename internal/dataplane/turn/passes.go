package turn

import (
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pion/stun/v4"
	pion "github.com/pion/turn/v5"
)

const (
	realm = "brightrelay"
	// credentialLife covers a slow join. Every welcome has new credentials.
	credentialLife = 2 * time.Minute
	// maxAllocationsPerUser allows TCP and TLS on a few interfaces, across a change of network.
	maxAllocationsPerUser = 16
	// bondSuffix ends the user name under which a session's allocations are bonded.
	bondSuffix = ":bond"
)

var errNoPlace = errors.New("the user has no place for another allocation")

// passes knows who may use TURN, and what each holds. A user is one session, of which a member has one at a node.
type passes struct {
	secret  string // never leaves the process: only this node checks what it issued
	refused atomic.Uint64

	mu      sync.Mutex
	sockets map[string][]*relaySocket // by user; it has every user that may use TURN
}

func newPasses() *passes { return &passes{secret: rand.Text(), sockets: map[string][]*relaySocket{}} }

// user is a pseudonym, since plain TURN sends it in the clear.
func (p *passes) user(session string) string { return p.sign("user " + session) }

func (p *passes) sign(text string) string {
	mac := hmac.New(sha256.New, []byte(p.secret))
	mac.Write([]byte(text))
	return hex.EncodeToString(mac.Sum(nil)[:16])
}

func (p *passes) issue(session string, expiry time.Time) (username, password string) {
	user := p.user(session)
	p.mu.Lock()
	if _, known := p.sockets[user]; !known {
		p.sockets[user] = nil
	}
	p.mu.Unlock()
	username = fmt.Sprintf("%d:%s", expiry.Unix(), user)
	return username, p.sign(username)
}

func (p *passes) revoke(session string) {
	user := p.user(session)
	p.mu.Lock()
	held := p.sockets[user]
	delete(p.sockets, user)
	p.mu.Unlock()
	for _, socket := range held {
		socket.cut()
	}
}

func (p *passes) admits(user string) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	_, known := p.sockets[user]
	return known
}

// authenticate applies the expiry to new allocations only. A browser renews its
// allocation with the first credentials for as long as the lesson lasts.
func (p *passes) authenticate(request *pion.RequestAttributes) (user string, key []byte, ok bool) {
	until, user, _ := strings.Cut(request.Username, ":")
	expiry, err := strconv.ParseInt(until, 10, 64)
	if err != nil || !p.admits(strings.TrimSuffix(user, bondSuffix)) || request.Method == stun.MethodAllocate && time.Now().Unix() > expiry {
		p.refused.Add(1)
		return "", nil, false
	}
	return user, pion.GenerateAuthKey(request.Username, realm, p.sign(request.Username)), true
}

// hasPlace lets pion name the quota in its refusal. Only hold enforces it.
func (p *passes) hasPlace(user string) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.checkPlace(strings.TrimSuffix(user, bondSuffix))
}

func (p *passes) checkPlace(user string) bool {
	if held, known := p.sockets[user]; known && len(held) < maxAllocationsPerUser {
		return true
	}
	p.refused.Add(1)
	return false
}

// hold counts a socket against its user until release. pion's search for an EVEN-PORT names no user, and so fails.
// No browser asks for one, and pion would keep a reservation for each.
func (p *passes) hold(socket *relaySocket) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	if !p.checkPlace(socket.user) {
		return errNoPlace
	}
	p.sockets[socket.user] = append(p.sockets[socket.user], socket)
	return nil
}

func (p *passes) release(socket *relaySocket) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if held, known := p.sockets[socket.user]; known {
		p.sockets[socket.user] = slices.DeleteFunc(held, func(other *relaySocket) bool { return other == socket })
	}
}
