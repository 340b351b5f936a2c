package peer

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"
	"sync"

	"github.com/pion/dtls/v3/pkg/crypto/prf"
	"github.com/pion/srtp/v3"
)

// Sizes from RFC 6347 and RFC 7714.
const (
	dtlsRecordHeader    = 13
	dtlsHandshakeHeader = 12
	helloRandomAt       = dtlsRecordHeader + dtlsHandshakeHeader + 2
	helloRandomSize     = 32
	srtpKeySize         = 16
	srtpSaltSize        = 12
)

// keyring derives a session's SRTP keys as a protocol analyser would: from the
// hellos on the wire and the master secret in pion's key log (RFC 5764, 4.2).
type keyring struct {
	mu                                 sync.Mutex
	clientRandom, serverRandom, master []byte
	weAreClient                        bool
}

// Write takes a line of the key log.
func (k *keyring) Write(line []byte) (int, error) {
	k.mu.Lock()
	defer k.mu.Unlock()
	var random []byte
	_, err := fmt.Sscanf(string(line), "CLIENT_RANDOM %x %x", &random, &k.master)
	return len(line), err
}

// watch looks for hellos in a DTLS datagram.
func (k *keyring) watch(datagram []byte, ours bool) {
	const handshake, clientHello, serverHello = 22, 1, 2
	k.mu.Lock()
	defer k.mu.Unlock()
	for len(datagram) >= helloRandomAt+helloRandomSize {
		epoch := binary.BigEndian.Uint16(datagram[3:])
		fragmentOffset := binary.BigEndian.Uint32(datagram[dtlsRecordHeader+5:]) & 0xffffff
		if datagram[0] == handshake && epoch == 0 && fragmentOffset == 0 {
			random := slices.Clone(datagram[helloRandomAt:][:helloRandomSize])
			switch datagram[dtlsRecordHeader] {
			case clientHello:
				k.clientRandom, k.weAreClient = random, ours
			case serverHello:
				k.serverRandom = random
			}
		}
		datagram = datagram[min(len(datagram), dtlsRecordHeader+int(binary.BigEndian.Uint16(datagram[11:]))):]
	}
}

// context returns a decrypter of our packets or of the relay's.
func (k *keyring) context(ours bool) (*srtp.Context, error) {
	k.mu.Lock()
	defer k.mu.Unlock()
	seed := slices.Concat([]byte("EXTRACTOR-dtls_srtp"), k.clientRandom, k.serverRandom)
	material, err := prf.PHash(k.master, seed, 2*(srtpKeySize+srtpSaltSize), sha256.New)
	if err != nil {
		return nil, err
	}
	side := 1
	if ours == k.weAreClient {
		side = 0
	}
	key := material[side*srtpKeySize:][:srtpKeySize]
	salt := material[2*srtpKeySize+side*srtpSaltSize:][:srtpSaltSize]
	return srtp.CreateContext(key, salt, srtp.ProtectionProfileAeadAes128Gcm)
}
