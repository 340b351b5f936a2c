package room

import (
	"slices"
	"strings"
	"testing"
	"time"
)

func TestAttendance(t *testing.T) {
	const unbroken = "ann left 200, ended 200 [ann 0-200]"
	for name, test := range map[string]struct {
		at100 func(*class) // Ann joins at 0, and all leave at 200
		want  string
	}{
		"a plain lesson":  {func(*class) {}, unbroken},
		"a reload":        {func(c *class) { c.leave("ann/1"); c.pass(5); c.join("ann/2") }, unbroken},
		"a short outage":  {func(c *class) { c.silent["ann"] = true; c.pass(14); clear(c.silent) }, unbroken},
		"a warm failover": {(*class).failOver, unbroken},
		"a cold failover": {func(c *class) { c.move(); c.leave("ann/1"); c.pass(3); c.join("ann/1") }, unbroken},
		"a move to a relay that hears them only from then on": {
			(*class).move, unbroken,
		},
		"a cold failover with a quick dial": {
			func(c *class) { c.move(); c.silent["ann"] = true; c.pass(3); clear(c.silent) }, unbroken,
		},
		"a cold failover that she does not follow": {
			func(c *class) { c.move(); c.clients = nil; c.now = c.now.Add(5 * time.Second) }, "ann left 100, ended 100 [ann 0-100~]",
		},
		"a cold failover that takes long": {
			func(c *class) { c.move(); c.now = c.now.Add(20 * time.Second) },
			"ann left 100, ended 100 [ann 0-100~], started 120, ann joined 120, ann left 200, ended 200 [ann 120-200]",
		},
		"a long outage that the connection survives": {
			func(c *class) { c.silent["ann"] = true; c.pass(25); clear(c.silent) },
			"ann left 100, ended 100 [ann 0-100], started 125, ann joined 125, ann left 200, ended 200 [ann 125-200]",
		},
		"a break while another stays": {
			func(c *class) { c.join("bob/1"); c.leave("ann/1"); c.pass(30); c.join("ann/2") },
			"bob joined 100, ann left 100, ann joined 130, bob left 200, ann left 200, ended 200 [ann 0-100] [bob 100-200] [ann 130-200]",
		},
		"a laptop that is shut":              {func(c *class) { c.silent["ann"] = true; c.pass(10); c.leave("ann/1") }, "ann left 100, ended 100 [ann 0-100]"},
		"a deletion after that":              {func(c *class) { c.silent["ann"] = true; c.pass(10); c.write((*Room).Close) }, "ann left 100, ended 100 [ann 0-100]"},
		"a leave just before the owner dies": {func(c *class) { c.leave("ann/1"); c.move() }, "ann left 100, ended 100 [ann 0-100]"},
		"time in the waiting room": {
			func(c *class) {
				wait := func(waiting bool) { c.write(func(r *Room) { r.Members[1].Waiting = waiting }); c.pass(5) }
				wait(true)
				c.join("bob/1")
				c.pass(25)
				wait(false)
				wait(true)
				wait(false)
			},
			"bob joined 130, bob left 135, bob joined 140, ann left 200, bob left 200, ended 200 [ann 0-200] [bob 130-135] [bob 140-200]",
		},
		"the room's closing time": {func(c *class) { c.room.Closes = c.now.Add(50 * time.Second) }, "ann left 150, ended 150 [ann 0-150]"},
		"a recorder":              {func(c *class) { c.room.Record = true; c.join(RecorderID + "/1") }, unbroken},
		"coming and going while the store is down": {
			func(c *class) {
				c.join("bob/1")
				c.storeless = true
				for _, clients := range []string{"ann/1 bob/1", "ann/2", "ann/2 bob/2", "ann/2"} {
					c.clients = strings.Fields(clients)
					c.pass(20)
				}
				c.storeless = false
			},
			"bob joined 100, bob left 120, bob joined 140, bob left 160, ann left 200, ended 200 [ann 0-200] [bob 100-120] [bob 140-160]",
		},
		"the room made again at once": {
			func(c *class) {
				members := c.room.Members
				c.write((*Room).Close)
				c.leave("ann/1")
				c.move()
				c.write(func(r *Room) { r.Reopen(c.now); r.Members = members })
			},
			"ann left 100, ended 100 [ann 0-100]",
		},
		"a slow first join": {
			func(c *class) { c.silent["bob"] = true; c.join("bob/1"); c.quiet("bob", 8) },
			"bob joined 100, ann left 200, bob left 200, ended 200 [ann 0-200] [bob 100-200]",
		},
		"a join that fails, and one that works": {
			func(c *class) {
				c.silent["bob"] = true
				c.join("bob/1")
				c.pass(9)
				c.leave("bob/1")
				c.join("bob/2")
				clear(c.silent)
			},
			"bob joined 100, bob joined 109, bob left 100, ann left 200, bob left 200, ended 200 [ann 0-200] [bob 100-100] [bob 109-200]",
		},
		"an admission while the link is down": {
			func(c *class) {
				c.room.Members[1].Waiting, c.silent["bob"] = true, true
				c.join("bob/1")
				c.write(func(r *Room) { r.Members[1].Waiting = false })
				c.quiet("bob", 11)
			},
			"bob joined 100, bob joined 111, bob left 100, ann left 200, bob left 200, ended 200 [ann 0-200] [bob 100-100] [bob 111-200]",
		},
		"the admission of a shut laptop to an empty room": {
			func(c *class) {
				c.room.Members[1].Waiting, c.silent["bob"] = true, true
				c.leave("ann/1")
				c.join("bob/1")
				c.pass(20)
				c.write(func(r *Room) { r.Members[1].Waiting = false })
			},
			"ann left 100, ended 100 [ann 0-100]",
		},
		"a failover late in an absence": {
			func(c *class) { c.quiet("ann", 14); c.failOver(); c.quiet("ann", 6) },
			"ann left 100, ended 100 [ann 0-100], started 120, ann joined 120, ann left 200, ended 200 [ann 120-200]",
		},
		"a removal and an addition before the owner writes": {
			func(c *class) {
				c.silent["ann"] = true
				c.pass(12)
				c.write(func(r *Room) { r.RemoveMember("ann") })
				c.leave("ann/1")
				c.write(func(r *Room) { _ = r.SetMember("ann", "", Student) })
			},
			"ann left 100, ended 100 [ann 0-100]",
		},
		"the next hours and a join before the owner writes": {
			func(c *class) {
				c.room.Closes = c.now
				c.leave("ann/1")
				c.now = c.now.Add(time.Millisecond)
				c.write(func(r *Room) { r.Opens, r.Closes = r.Closes, c.now.Add(time.Hour) })
				c.join("bob/1")
			},
			"ann left 100, ended 100 [ann 0-100], started 100, bob joined 100, bob left 200, ended 200 [bob 100-200]",
		},
		"next week's hours in mid-lesson": {
			func(c *class) { c.write(func(r *Room) { r.Opens = c.now.AddDate(0, 0, 7) }); c.leave("ann/1") }, "ann left 100, ended 100 [ann 0-100]",
		},
		"a closing time that has passed": {
			func(c *class) {
				c.join("bob/1")
				c.pass(30)
				c.write(func(r *Room) { r.Closes = c.now.Add(-time.Minute) })
			},
			"bob joined 100, ann left 130, bob left 130, ended 130 [ann 0-130] [bob 100-130]",
		},
		"a removal by a clock that is behind the join's": {
			func(c *class) {
				c.join("bob/1")
				c.now = c.now.Add(-time.Second)
				c.write(func(r *Room) { r.Members = nil })
				c.now = c.now.Add(time.Second)
			},
			"bob joined 100, ann left 100, bob left 100, ended 100 [ann 0-100] [bob 100-100]",
		},
		"dials that never connect": {
			func(c *class) {
				c.silent["bob"] = true
				for range 2 {
					c.join("bob/1")
					c.pass(10)
					c.leave("bob/1")
					c.pass(1)
				}
			},
			"bob joined 100, bob left 100, ann left 200, ended 200 [ann 0-200] [bob 100-100]",
		},
	} {
		c := newClass()
		c.join("ann/1")
		c.pass(100)
		test.at100(c)
		c.pass(200 - int(c.now.Sub(c.start).Seconds()))
		c.clients = nil
		c.pass(16)
		if got, want := c.events(), "started 0, ann joined 0, "+test.want; got != want {
			t.Errorf("%s:\n got %s\nwant %s", name, got, want)
		}
	}
}

func TestAttendanceAloneCostsNoWrite(t *testing.T) {
	c := newClass()
	c.room.Outbox.On = false
	c.join("ann/1")
	c.pass(5400)
	c.leave("ann/1")
	c.pass(60)
	if stays := c.room.Attendance.Stays; c.writes != 2 || len(stays) != 1 || stays[0].Until-stays[0].From != 5400_000 {
		t.Errorf("%d writes stored %+v", c.writes, stays)
	}
}

func TestARoomThatLostAllItsRelaysIsNotBilledUntilNextWeek(t *testing.T) {
	c := newClass()
	c.join("ann/1")
	c.pass(1000)
	c.move()
	c.clients = nil
	c.now = c.now.Add(7 * 24 * time.Hour)
	c.write(func(r *Room) { r.Release(); r.Owner = "r2"; r.AddClients([]string{"ann/2"}) })
	if got := c.events(); !strings.Contains(got, "ended 1000 [ann 0-1000~], started 605800") {
		t.Error(got)
	}
}

func TestAStrandedLessonEndsWhereItsBookDoes(t *testing.T) {
	for name, test := range map[string]struct {
		then func(*class)
		want string
	}{
		"they stay dead": {func(c *class) {
			c.now = c.now.Add(strandedFor)
			c.write(func(r *Room) { r.NoteStranded(c.now) })
		}, "ended 100 [ann 0-100~]"},
		"they were only cut off": {func(c *class) {
			c.storeless = false
			c.pass(40)
			c.leave("ann/1")
			c.move()
			c.pass(20)
		}, "ended 200 [ann 0-200]"},
	} {
		c := newClass()
		c.join("ann/1")
		c.pass(100)
		c.book, c.storeless = c.heard.Clone(), true
		c.pass(60)
		c.write(func(r *Room) { r.NoteStranded(c.now) })
		if test.then(c); !strings.HasSuffix(c.events(), test.want) || strings.Count(c.events(), "ended") != 1 {
			t.Errorf("%s: %s", name, c.events())
		}
	}
}

func TestTheBillOfAStrandedLessonDoesNotWaitForItsDeadOwner(t *testing.T) {
	c := newClass()
	c.join("ann/1")
	for _, last := range []EventType{MemberJoined, ReportReady} {
		c.write(func(r *Room) { r.NoteStranded(c.now) })
		if events := c.room.Spill(&c.room, nil).Events; len(events) == 0 || events[len(events)-1].Type != last {
			t.Errorf("the backlog gets %+v", events)
		}
		c.now = c.now.Add(strandedFor)
	}
}

func TestTheRestOfAStrandedLessonIsBilledWhateverHasBarredItsMembersSince(t *testing.T) {
	for name, bar := range map[string]func(*Room){
		"nothing":    func(*Room) {},
		"the bell":   func(r *Room) { r.Closes = r.Created.Add(600 * time.Second) },
		"next hours": func(r *Room) { r.Opens = r.Created.AddDate(0, 0, 7) },
		"a removal":  func(r *Room) { r.RemoveMember("ann") },
	} {
		c := newClass()
		c.join("ann/1")
		c.pass(60)
		c.book, c.storeless, c.room.Attendance.Named = c.heard.Clone(), true, true
		c.write(func(r *Room) { r.NoteStranded(c.now) })
		c.pass(540)
		c.leave("ann/1")
		c.pass(600)
		c.write(func(r *Room) { r.NoteStranded(c.now) })
		c.write(bar)
		c.storeless = false
		c.pass(20)
		if c.addLate(c.truth.Spans...); !strings.HasSuffix(c.events(), "ended 60 [ann 0-60~], ann joined 60, ann left 600, further 600 [ann 60-600]") {
			t.Errorf("%s: %s", name, c.events())
		}
	}
}

func TestAFormerOwnersTimeIsBilledOnce(t *testing.T) {
	c := newClass()
	c.room.Attendance.Named = true
	c.join("ann/1")
	c.pass(100)
	heard := []Span{{Member: "ann", From: MillisOf(c.start), Until: MillisOf(c.start.Add(300 * time.Second))}}
	c.leave("ann/1")
	c.move()
	c.pass(201)
	c.join("ann/2")
	for range 2 {
		c.addLate(heard...)
		c.pass(10)
	}
	c.leave("ann/2")
	c.pass(20)
	if got := c.events(); !strings.HasSuffix(got, "ended 100 [ann 0-100], started 301, ann joined 301, ann joined 100, ann left 300, further 300 [ann 100-300~], ann left 321, ended 321 [ann 301-321]") {
		t.Error(got)
	}
}

func TestALessonThatNeverEndsKeepsEveryStayOnceInABoundedRecord(t *testing.T) {
	const visits = 3 * MaxStays
	c := newClass()
	c.room.Attendance.Named = true
	c.join("ann/1")
	for range visits {
		c.join("bob/1")
		c.pass(1)
		c.leave("bob/1")
		if c.pass(20); len(c.room.Attendance.Stays) > stayPage+2 {
			t.Fatal("the record has too many stays")
		}
	}
	c.leave("ann/1")
	c.pass(20)
	var billed []Stay
	for _, e := range c.room.Outbox.Events {
		if e.Type == LessonEnded {
			if billed = append(billed, e.Stays...); len(e.Stays) > MaxStays {
				t.Errorf("a bill has %d stays", len(e.Stays))
			}
		}
	}
	const lessons = 4 // each has one of Ann's
	if kept := append(StaysIn(c.room.Attendance.NewPages), c.room.Attendance.Stays...); len(kept) != visits+lessons || !slices.Equal(InOrder(kept), InOrder(billed)) {
		t.Errorf("of %d stays, %d are kept and %d billed", visits+lessons, len(kept), len(billed))
	}
	if c.billed("ann") != visits*21*time.Second {
		t.Errorf("Ann is billed %v", c.billed("ann"))
	}
	c.checkLessons(t)
}

func TestNoChangeWaitsForARecorderThatDiedWithItsRelay(t *testing.T) {
	r := Room{Owner: "r1", Standby: "r2", Clients: []string{"ann/1", RecorderID + "/1"}}
	if r.Promote("r2", 1); !slices.Equal(r.Former[0].Clients, []string{"ann/1"}) {
		t.Error(r.Former)
	}
}

func TestARestoreEndsOnlyTheLessonThatWasRunning(t *testing.T) {
	c := newClass()
	c.join("ann/1")
	c.pass(5)
	c.leave("ann/1")
	c.pass(60)
	c.join("ann/2")
	c.join("bob/1")
	c.pass(30)
	c.room.Outbox.Events = nil // delivered
	restored := New("maths", c.now)
	restored.Outbox.On = true
	restored.Restore(c.backup(c.room.Attendance.NewPages[0].Stays...), c.now.Add(time.Hour), 1)
	c.pass(30)
	c.clients = nil
	c.pass(30)

	got, own := restored.Outbox.Restored, c.room.Outbox.Events
	same := func(a, b Event) bool { return a.Type == b.Type && a.Name == b.Name && a.Name != "" }
	if len(own) != 4 || got.Outbox != c.room.OutboxName() || !slices.EqualFunc(got.Events, own, same) || own[0].Name == own[1].Name {
		t.Fatalf("the restore has %+v, and the room itself %+v", got, own)
	}
	if bill := got.Events[2].Stays; len(bill) != 2 || bill[0].Until-bill[0].From != 30_000 || !bill[0].Estimated {
		t.Errorf("it bills %+v", bill)
	}
}

func TestAFirstJoinThatIsRepeatedIsNoEstimate(t *testing.T) {
	c := newClass()
	c.silent["ann"] = true
	c.join("ann/1")
	c.now = c.now.Add(time.Second / 4) // until the owner has the record
	c.leave("ann/1")
	c.quiet("ann", 1)
	c.join("ann/2")
	c.pass(10)
	c.leave("ann/2")
	if c.pass(20); !strings.HasSuffix(c.events(), "ended 11 [ann 0-11]") {
		t.Error(c.events())
	}
}
