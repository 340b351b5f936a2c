package client_test

import (
	"bytes"
	"context"
	"net"
	"sync/atomic"
	"testing"

	"github.com/brightbay/brightrelay/client"
	"github.com/brightbay/brightrelay/internal/control/protocol"
	"github.com/brightbay/brightrelay/internal/lab/harness"
)

// filtered loses each request that is not for the one path that may pass.
type filtered struct {
	net.Conn
	path string
}

func (f filtered) Write(request []byte) (int, error) {
	if bytes.Contains(request, []byte(" /v1/")) && !bytes.Contains(request, []byte(f.path)) {
		return len(request), nil
	}
	return f.Conn.Write(request)
}

func only(path string) func(net.Conn) net.Conn {
	return func(conn net.Conn) net.Conn { return filtered{conn, path} }
}

func configOfB(t *testing.T, cluster *harness.Cluster, packets *atomic.Int32) client.Config {
	config := client.Config{URLs: cluster.URLs(), Audio: true, OnPacket: func(*client.Packet) { packets.Add(1) }}
	must(t, func(ctx context.Context) error {
		token, err := cluster.Nodes[0].API().Token(ctx, roomID, "b", 0)
		config.Token = token.Token
		return err
	})
	return config
}

func TestATicketAndTheControlChannelAreEnoughToJoin(t *testing.T) {
	cluster := startLesson(t, 1)
	a := join(t, cluster, "a", true)
	var packets atomic.Int32
	config := configOfB(t, cluster, &packets)
	var b *client.Client
	must(t, func(ctx context.Context) (err error) {
		b, err = client.JoinThrough(ctx, config, only(protocol.TicketPath))
		return err
	})
	t.Cleanup(b.Close)
	a.await(t, "media", func() bool { return packets.Load() > 0 })
	for _, muted := range []bool{true, false} {
		b.SetTrackState(client.TrackState{AudioMuted: muted})
		a.await(t, "a switch of the microphone", func() bool { return len(a.people) == 2 && a.people[1].State.AudioMuted == muted })
	}
}

func TestAPreparedClientIsUnseenAndThenJoinsWithoutTCP(t *testing.T) {
	cluster := startLesson(t, 2)
	a := join(t, cluster, "a", true)
	var packets atomic.Int32
	config := configOfB(t, cluster, &packets)
	a.await(t, "its relay", func() bool {
		if config.URLs = cluster.URLs()[:1]; a.relay == cluster.Nodes[0].Name {
			config.URLs = cluster.URLs()[1:] // so it must find the owner
		}
		return len(a.people) == 1
	})
	prepared := client.PrepareThrough(t.Context(), config, only(protocol.PreparePath))
	defer prepared.Close()
	a.SetTrackState(client.TrackState{VideoMuted: true})
	a.await(t, "a later roster without it", func() bool { return len(a.people) == 1 && a.people[0].State.VideoMuted })
	if packets.Load() > 0 {
		t.Error("it got media before its join")
	}
	must(t, func(ctx context.Context) error {
		b, err := prepared.Join(ctx)
		if err == nil {
			t.Cleanup(b.Close)
		}
		return err
	})
	a.await(t, "media", func() bool { return packets.Load() > 0 && len(a.people) == 2 })
}
