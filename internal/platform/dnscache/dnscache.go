// Package dnscache keeps a slow name server from stopping connections between nodes.
//
// A lookup that waits for a silent server outlasts the dial that needs it, so every dial fails. Here
// it goes on by itself, and its answer serves later dials for as long as newer ones are slow or fail.
package dnscache

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"net/netip"
	"sync"
	"time"

	"golang.org/x/net/dns/dnsmessage"
	"golang.org/x/sync/singleflight"
)

const (
	// patience is how long a fresh answer is awaited if there is an earlier one.
	patience = 100 * time.Millisecond
	// lookupWithin spans two tries at each of three servers.
	lookupWithin = 40 * time.Second
)

// Remember applies to the whole process, since etcd's dials take no other resolver. Call it before any lookup.
func Remember() { net.DefaultResolver = newResolver(net.DefaultResolver.LookupNetIP) }

type lookup func(ctx context.Context, network, host string) ([]netip.Addr, error)

// memory plays the name server for a resolver, and asks the system's own. It knows only addresses.
type memory struct {
	system  lookup
	pending singleflight.Group
	answers sync.Map // by question
}

func newResolver(system lookup) *net.Resolver {
	m := &memory{system: system}
	return &net.Resolver{PreferGo: true, Dial: func(context.Context, string, string) (net.Conn, error) {
		resolver, server := net.Pipe()
		go m.serve(server) //nolint:errcheck // the resolver sees the connection close
		return resolver, nil
	}}
}

// serve answers one query, in the form that it has over TCP.
func (m *memory) serve(conn net.Conn) error {
	defer conn.Close()
	var size uint16
	if err := binary.Read(conn, binary.BigEndian, &size); err != nil {
		return err
	}
	query, err := io.ReadAll(io.LimitReader(conn, int64(size)))
	var message dnsmessage.Message
	if err := errors.Join(err, message.Unpack(query)); err != nil {
		return err
	}
	question := message.Questions[0] // the resolver asks exactly one
	message.Response, message.RecursionAvailable, message.Additionals = true, true, nil
	addresses, err := m.find(question)
	if err != nil {
		message.RCode = dnsmessage.RCodeServerFailure
	}
	for _, address := range addresses {
		var body dnsmessage.ResourceBody = &dnsmessage.AAAAResource{AAAA: address.As16()}
		if question.Type == dnsmessage.TypeA {
			body = &dnsmessage.AResource{A: address.As4()}
		}
		message.Answers = append(message.Answers, dnsmessage.Resource{Header: dnsmessage.ResourceHeader{Name: question.Name, Class: question.Class}, Body: body})
	}
	answer, err := message.Pack()
	if err == nil {
		_, err = conn.Write(append(binary.BigEndian.AppendUint16(nil, uint16(len(answer))), answer...))
	}
	return err
}

// find returns no addresses and no error for a name that has none.
func (m *memory) find(question dnsmessage.Question) ([]netip.Addr, error) {
	network := map[dnsmessage.Type]string{dnsmessage.TypeA: "ip4", dnsmessage.TypeAAAA: "ip6"}[question.Type]
	key := network + " " + question.Name.String()
	fresh := m.pending.DoChan(key, func() (any, error) {
		ctx, cancel := context.WithTimeout(context.Background(), lookupWithin)
		defer cancel()
		addresses, err := m.system(ctx, network, question.Name.String())
		if failure, ok := errors.AsType[*net.DNSError](err); err == nil || ok && failure.IsNotFound || errors.As(err, new(*net.AddrError)) {
			m.answers.Store(key, addresses)
			return nil, nil
		}
		return nil, err
	})
	var tooLate <-chan time.Time
	if _, known := m.answers.Load(key); known {
		tooLate = time.After(patience)
	}
	var failure error
	select {
	case result := <-fresh:
		failure = result.Err
	case <-tooLate:
	}
	if addresses, known := m.answers.Load(key); known {
		return addresses.([]netip.Addr), nil
	}
	return nil, failure
}
