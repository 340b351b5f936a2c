package transport

import (
	"bytes"
	"encoding/hex"

	"github.com/pion/dtls/v4"
	"github.com/pion/dtls/v4/pkg/crypto/ciphersuite"
)

// TrafficSecrets are DTLS 1.3's first secrets for application data, under TLS_AES_128_GCM_SHA256.
type TrafficSecrets struct{ Send, Receive []byte }

// ReservedRecords is the most that a handshake sends. It shares the traffic secrets, so
// whoever takes those numbers its own records from here, and no nonce is used twice.
const ReservedRecords = 4096

// channelSuites has the one suite of DTLS 1.3 that a channel speaks, and that every peer must have.
// A phone without AES instructions would choose another. The rest let a peer of DTLS 1.2 connect without a channel.
var channelSuites = dtls.WithCipherSuites(
	ciphersuite.TLS_AES_128_GCM_SHA256,
	ciphersuite.TLS_ECDHE_ECDSA_WITH_AES_128_GCM_SHA256,
	ciphersuite.TLS_ECDHE_RSA_WITH_AES_128_GCM_SHA256,
)

// keyLog reads pion's key log (RFC 9850), which is its only public way to a handshake's secrets.
type keyLog struct{ client, server []byte }

func (k *keyLog) Write(line []byte) (int, error) {
	label, rest, _ := bytes.Cut(line, []byte(" "))
	_, secret, _ := bytes.Cut(bytes.TrimSpace(rest), []byte(" "))
	var err error
	switch string(label) {
	case "CLIENT_TRAFFIC_SECRET_0":
		k.client, err = hex.AppendDecode(nil, secret)
	case "SERVER_TRAFFIC_SECRET_0":
		k.server, err = hex.AppendDecode(nil, secret)
	}
	return len(line), err
}

// secrets returns nil if there are none, as in DTLS 1.2.
func (k *keyLog) secrets(relay bool) *TrafficSecrets {
	switch {
	case k.client == nil || k.server == nil:
		return nil
	case relay:
		return &TrafficSecrets{Send: k.client, Receive: k.server}
	}
	return &TrafficSecrets{Send: k.server, Receive: k.client}
}
