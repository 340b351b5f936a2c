package signal

import "github.com/brightbay/brightrelay/internal/room"

// device is the record's, unless this owner knows better.
func (l *lesson) device(member string) room.Device {
	if device, ok := l.devices[member]; ok {
		return device
	}
	return l.record.Devices[member]
}

// confirm takes proof that a client is still there after its dial has arrived.
func (l *lesson) confirm(s *session) {
	if s.confirmed = true; l.owned() && !s.ended {
		l.devices[s.claims.Member] = l.device(s.claims.Member).Confirm(s.client, s.since)
	}
}

func (l *lesson) releaseDevice(s *session) {
	if device := l.device(s.claims.Member); l.owned() && device.Client == s.client {
		l.devices[s.claims.Member] = device.Leave(s.client)
	}
}
