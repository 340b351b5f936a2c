package shard

import (
	"errors"
	"slices"
	"testing"

	"github.com/brightbay/brightrelay/internal/transport"
	"github.com/brightbay/brightrelay/internal/wire"
)

var class = []string{"ann", "bob", "cat"}

// adopter answers a first offer for the class under its preset, or the part of it that it keeps.
func (r *rig) adopter(room *Room, id string, keep func(*wire.Tracks)) *client {
	r.Helper()
	c := r.openWith(room, SessionConfig{ID: id, Presets: true})
	offer := c.session.Offer(class)
	c.offer, c.answer.Tracks = must(transport.ParseOffer(offer.SDP)), offer.Preset
	keep(&c.answer.Tracks)
	if err := c.session.Answer(c.answer.Marshal(c.offer)); err != nil {
		r.Fatal(err)
	}
	return c
}

func whole(*wire.Tracks) {}

func TestAStandbysFirstOfferIsEnoughForThoseWhoComeLater(t *testing.T) {
	r := newRig(t, 1)
	room := r.room(true)
	ann := r.adopter(room, "ann", whole)
	ann.connect()
	firstTry := r.adopter(room, "bob", whole)
	firstTry.connect()
	firstTry.session.Close()
	bob := r.adopter(room, "bob", func(t *wire.Tracks) { t.Video, t.VideoRTX = 0, 0 })
	bob.connect()
	if ann.session.OfferDue(class) {
		t.Error("ann needs another offer")
	}
	room.Activate()
	r.hears(ann, bob)
	r.hears(bob, ann)

	cat := r.adopter(room, "cat", whole)
	cat.connect()
	r.hears(ann, cat)
}

func TestAnAdopterMayKeepItsOwnRTXButNotTakeAnothers(t *testing.T) {
	r := newRig(t, 1)
	room := r.room(false)
	ann := r.adopter(room, "ann", whole)
	r.adopter(room, "bob", func(t *wire.Tracks) { t.VideoRTX = 77 })
	if ann.session.OfferDue(class) {
		t.Error("ann needs another offer")
	}
	cat := r.open(room, "cat")
	cat.offer, cat.answer.Tracks = must(transport.ParseOffer(cat.session.Offer(class).SDP)), ann.offer.Slots[1].Tracks
	cat.answer.Tracks.VideoRTX = ann.offer.Slots[0].Tracks.VideoRTX
	if err := cat.session.Answer(cat.answer.Marshal(cat.offer)); !errors.Is(err, ErrSSRCConflict) {
		t.Errorf("cat took the RTX of bob's preset: %v", err)
	}
}

func TestAPresetThatCarriedMediaIsNeverUsedAgain(t *testing.T) {
	r := newRig(t, 1)
	room := r.room(false)
	ann, bob := r.adopter(room, "ann", whole), r.adopter(room, "bob", whole)
	ann.connect()
	bob.connect()
	r.hears(ann, bob)
	bob.session.Close()
	if !ann.session.OfferDue(class) {
		t.Error("ann is not told of bob's next SSRCs")
	}
	stubborn := r.open(room, "bob")
	stubborn.answer.Tracks = bob.answer.Tracks
	if err := stubborn.negotiate(); !errors.Is(err, ErrSSRCConflict) {
		t.Errorf("the same SSRCs again: %v", err)
	}
	stubborn.session.Close()

	again := r.adopter(room, "bob", whole)
	if again.answer.Tracks == bob.answer.Tracks || !slices.ContainsFunc(ann.session.Offer(class).Streams, func(s Stream) bool {
		return s.ID == "bob" && s.Tracks == again.answer.Tracks
	}) {
		t.Errorf("bob had %v, and now has %v", bob.answer.Tracks, again.answer.Tracks)
	}
}

func TestNobodyPublishesUnderAnothersPreset(t *testing.T) {
	r := newRig(t, 1)
	room := r.room(false)
	ann := r.adopter(room, "ann", whole)
	bobs := ann.offer.Slots[0].Tracks
	// The second time bob has been removed, but ann still shows these SSRCs under his name.
	for _, members := range [][]string{class, {"ann", "cat"}} {
		cat := r.open(room, "cat")
		cat.offer, cat.answer.Tracks = must(transport.ParseOffer(cat.session.Offer(members).SDP)), bobs
		if err := cat.session.Answer(cat.answer.Marshal(cat.offer)); !errors.Is(err, ErrSSRCConflict) {
			t.Errorf("among %v: %v", members, err)
		}
		cat.session.Close()
	}
}

func TestAPublisherWithItsOwnSSRCsIsOfferedInPlaceOfItsPreset(t *testing.T) {
	r := newRig(t, 1)
	room := r.room(false)
	ann, bob := r.adopter(room, "ann", whole), r.open(room, "bob")
	offer := bob.session.Offer(class)
	if len(offer.Streams) != 1 || offer.Preset != (wire.Tracks{}) {
		t.Errorf("bob did not ask for presets, and got %+v and %+v", offer.Streams, offer.Preset)
	}
	bob.offer = must(transport.ParseOffer(offer.SDP))
	if err := bob.session.Answer(bob.answer.Marshal(bob.offer)); err != nil || !ann.session.OfferDue(class) {
		t.Fatalf("no offer is due to ann: %v", err)
	}
	if err := ann.negotiate(bob); err != nil {
		t.Fatal(err)
	}
	ann.connect()
	bob.connect()
	r.hears(ann, bob)
	r.hears(bob, ann)
}

// An unused preset can come back before the offer that withdrew it is answered.
func TestAStreamThatTheLastOfferWithdrewIsNotSent(t *testing.T) {
	r := newRig(t, 1)
	room := r.room(false)
	firstTry, ann := r.adopter(room, "bob", whole), r.open(room, "ann")
	if err := ann.negotiate(firstTry); err != nil {
		t.Fatal(err)
	}
	ann.connect()
	firstTry.session.Close()
	ann.takeOffer(firstTry)

	bob, cat := r.adopter(room, "bob", whole), r.adopter(room, "cat", whole)
	bob.connect()
	cat.connect()
	for range 3 {
		r.hears(cat, bob)
	}
	if ann.audioReceived > 0 {
		t.Errorf("ann got %d packets, and her offer is %+v", ann.audioReceived, ann.offer.Slots)
	}
	if err := errors.Join(ann.session.Answer(ann.answer.Marshal(ann.offer)), ann.negotiate(bob)); err != nil {
		t.Fatal(err)
	}
	r.hears(ann, bob)
}
