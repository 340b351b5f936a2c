package peer

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"time"

	"github.com/brightbay/brightrelay/tools/audit/record"
)

// The kinds of value under "Lessons' messages" in docs/protocol.md. Stock pion has no control channel, so they travel on the socket.
const post, receipt, delivery, outcome, repost = 1, 2, 3, 4, 5

const postEvery, postLasts = 500 * time.Millisecond, 30 * time.Second

// correspondence sends the room a message now and then, also while it may not.
type correspondence struct {
	record.Correspondent
	socket   *session // that last asked for a repost
	posted   int      // how many of the Posts that socket has had
	epoch    uint64
	received map[string]uint64
}

type letterData struct {
	Sender record.Person
	Number int
}

func numbers(all ...uint64) (value []byte) {
	for _, n := range all {
		value = binary.AppendUvarint(value, n)
	}
	return value
}

func (c *Client) correspond() {
	m, now := &c.mail, c.Recorder.Now()
	if m.socket == nil {
		return
	}
	if len(m.Posts) == 0 || now-m.Posts[len(m.Posts)-1].From >= postEvery {
		m.Posts = append(m.Posts, record.Post{Span: record.Span{From: now}, Code: "pending"})
	}
	after := 0
	for i := range m.Posts {
		p := &m.Posts[i]
		if p.Code == "pending" && now-p.From >= postLasts {
			p.To, p.Code = now, "timeout"
		}
		if p.Code != "pending" {
			continue
		}
		if i >= m.posted {
			data, _ := json.Marshal(letterData{c.Person, i})
			m.socket.send(message{Type: "value", Value: append(numbers(post, uint64(i+1), uint64(after), 0, 0, 1, uint64(len(data))), data...)})
		}
		after = i + 1
	}
	m.posted = len(m.Posts)
}

func (c *Client) takeValue(from *session, value []byte) {
	m, now, rest := &c.mail, c.Recorder.Now(), bytes.NewBuffer(value)
	number := func() uint64 { n, _ := binary.ReadUvarint(rest); return n }
	text := func() string { return string(rest.Next(int(number()))) }
	kind, sender := number(), ""
	if kind == delivery {
		sender = text()
	}
	epoch, confirm := number(), number()
	if epoch < max(m.epoch, uint64(c.seen.Epoch)) {
		return
	}
	m.Epochs[epoch] = cmp.Or(m.Epochs[epoch], now)
	if m.epoch = epoch; confirm != 0 {
		from.send(message{Type: "value", Value: numbers(receipt, epoch, confirm)})
	}
	if len(m.Reached) == 0 || now-m.Reached[len(m.Reached)-1].To > record.ShortOutage {
		m.Reached = append(m.Reached, record.Span{From: now})
	}
	m.Reached[len(m.Reached)-1].To = now
	switch kind {
	case repost:
		m.socket, m.posted = from, 0
	case outcome:
		if seq := number(); seq > 0 && seq <= uint64(len(m.Posts)) && m.Posts[seq-1].Code == "pending" {
			p := &m.Posts[seq-1]
			p.To, p.Code = now, text()
			for range number() {
				p.Missed = append(p.Missed, text())
			}
		}
	case delivery:
		stream, seq, _, _ := fmt.Sprint(sender, "/", number()), number(), text(), number()
		if seq > m.received[stream] {
			var data letterData
			_ = json.Unmarshal([]byte(text()), &data) // If it fails, the judge finds no such sender.
			m.received[stream], m.Letters = seq, append(m.Letters, record.Letter{At: now, From: sender, Sender: data.Sender, Number: data.Number})
		}
	}
}
