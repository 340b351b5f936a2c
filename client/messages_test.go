package client_test

import (
	"bytes"
	"errors"
	"reflect"
	"strconv"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/client"
	"github.com/brightbay/brightrelay/internal/clienthooks"
)

func TestMessagesArriveOnceAndInOrderThroughAFailover(t *testing.T) {
	cluster := startLesson(t, 3)
	guests := map[string]*guest{"a": join(t, cluster, "a", true), "b": joinAs(t, cluster, "b", true, clienthooks.Conduct{NoChannel: true})}
	sent := map[string][]client.Message{}
	var deliveries []*client.Delivery
	for n := range 180 {
		for id, g := range guests {
			m := client.Message{From: id, Topic: strconv.Itoa(n), Data: []byte("größer"), Text: true}
			if n%90 == 59 {
				m.Data, m.Text = bytes.Repeat([]byte{0xff, byte(n)}, 16<<10), false
			}
			sent[id], deliveries = append(sent[id], m), append(deliveries, g.Send(m))
		}
		if time.Sleep(time.Second / 60); n == 60 {
			var owner string
			guests["a"].locked(func() { owner = guests["a"].relay })
			defer cluster.Named(owner).Pause()()
		}
	}
	for _, delivery := range deliveries {
		if err := delivery.Wait(t.Context()); err != nil {
			t.Fatal(err)
		}
	}
	for from, to := range map[string]*guest{"a": guests["b"], "b": guests["a"]} {
		to.locked(func() {
			if !reflect.DeepEqual(to.messages, sent[from]) {
				t.Errorf("%s sent %d messages, and %d others arrived", from, len(sent[from]), len(to.messages))
			}
		})
	}

	var failure *client.MessageError
	guests["b"].Close()
	for id, code := range map[string]string{"a": "undelivered", "b": "ended"} {
		if err := guests[id].Send(client.Message{To: []string{"b"}}).Wait(t.Context()); !errors.As(err, &failure) || string(failure.Code) != code {
			t.Errorf("after b has left, %s's message got %v", id, err)
		}
	}
}
