package cluster

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"net/http"

	"github.com/fxamacker/cbor/v2"

	"github.com/brightbay/brightrelay/internal/control/lesson"
	"github.com/brightbay/brightrelay/internal/platform/callstream"
	"github.com/brightbay/brightrelay/internal/platform/pki"
	"github.com/brightbay/brightrelay/internal/store/compat"
	"github.com/brightbay/brightrelay/internal/store/room"
)

// A join makes several mirror calls, so they have a connection of their own to the peer port, and go as CBOR: journal/join-cost.md.

// mirrorProtocol is that connection's name in TLS.
const mirrorProtocol = "brightrelay-mirror"

var mirrorStreams = compat.Feature{Name: "a stream of mirror calls", Since: 4}

// These keep what JSON would: a time's nanoseconds, and text that is not UTF-8. The options are valid.
var (
	toCBOR, _   = cbor.EncOptions{Time: cbor.TimeRFC3339Nano}.EncMode()
	fromCBOR, _ = cbor.DecOptions{UTF8: cbor.UTF8DecodeInvalid}.DecMode()
)

type streamedMirror struct {
	To, Store string
	// Record is in its stored form, so that a standby that has it already need not read it. It is empty if the standby has said so.
	Record   []byte
	Revision int64
	Mirror   lesson.Mirror
}

type streamedReply struct {
	Hosted  lesson.Hosted
	Refusal string
}

func mirrorDialler(keys *pki.Keys) func(context.Context, string) (net.Conn, error) {
	config := keys.ClientTLS()
	config.NextProtos = []string{mirrorProtocol}
	return func(ctx context.Context, address string) (net.Conn, error) {
		plain, err := peerDialer.DialContext(ctx, "tcp", address)
		if err != nil {
			return nil, err
		}
		ctx, cancel := context.WithTimeout(ctx, writeWithin)
		defer cancel()
		secure := tls.Client(plain, config)
		if err := secure.HandshakeContext(ctx); err != nil {
			return nil, errors.Join(err, plain.Close())
		}
		return secure, nil
	}
}

func (c *Cluster) streamMirror(ctx context.Context, standby string, r room.Room, m lesson.Mirror) (lesson.Hosted, error) {
	address, err := c.peerAddress(standby)
	asked := streamedMirror{To: standby, Store: c.config.Store.Identity(), Revision: r.Revision, Mirror: m}
	if err == nil && !m.HasRecord {
		asked.Record, err = r.MarshalJSON()
	}
	if err != nil {
		return lesson.Hosted{}, err
	}
	request, err := toCBOR.Marshal(&asked)
	if err != nil {
		return lesson.Hosted{}, err
	}
	body, err := c.mirrors.Call(ctx, address, request)
	c.count("mirror_calls", 1)
	c.count("mirror_bytes", len(request)+len(body))
	if err != nil {
		return lesson.Hosted{}, err
	}
	var reply streamedReply
	if err := fromCBOR.Unmarshal(body, &reply); err != nil {
		return lesson.Hosted{}, err
	}
	if reply.Refusal != "" {
		return lesson.Hosted{}, errors.New(reply.Refusal)
	}
	return reply.Hosted, nil
}

func (c *Cluster) serveMirrors(_ *http.Server, conn *tls.Conn, _ http.Handler) {
	callstream.Serve(conn, func(request []byte) []byte {
		hosted, err := c.onStreamedMirror(request)
		reply := streamedReply{Hosted: hosted}
		if err != nil {
			reply.Refusal = err.Error()
		}
		body, _ := toCBOR.Marshal(&reply) // the owner cannot read an empty one
		return body
	})
}

func (c *Cluster) onStreamedMirror(request []byte) (lesson.Hosted, error) {
	var asked streamedMirror
	if err := fromCBOR.Unmarshal(request, &asked); err != nil {
		return lesson.Hosted{}, err
	}
	if asked.To != c.name || c.isOtherStore(asked.Store) {
		return lesson.Hosted{}, errOtherRelay
	}
	return c.host(asked.Mirror, func() (r room.Room, err error) {
		if r, held := c.heldRoom(asked.Mirror.Room); held && r.Revision >= asked.Mirror.Revision {
			return r, nil
		}
		err = r.UnmarshalJSON(asked.Record)
		r.Revision = asked.Revision
		return r, err
	})
}
