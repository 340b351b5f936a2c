package member

import (
	"slices"
	"testing"
	"time"
)

func TestADamagedMemberDoesNotCountOnAnotherThatIsDamaged(t *testing.T) {
	t.Parallel()
	members := startThree(t)
	eventually(t, "the others' quorum", func() bool { return members[0].othersHaveQuorum(t.Context()) })
	members[1].restartLimit.SetBurst(0) // it must still be running when it is asked
	members[1].etcd.Load().damaged.Store(true)
	if members[0].othersHaveQuorum(t.Context()) {
		t.Error("both could stop, and leave one disk of three")
	}
}

func TestADonorWhoseCopyWasBadIsPassedOver(t *testing.T) {
	t.Parallel()
	members := startThree(t)
	m := members[0]
	for range 20 { // the answers come in any order
		for _, bad := range m.names() {
			answers, _ := m.survey(t.Context(), bad)
			d, _ := decide(m.config.Name, m.names(), answers)
			othersServe := slices.ContainsFunc(m.names(), func(name string) bool { return name != bad && answers[name].Serving })
			if d.donor == bad && (othersServe || len(answers) < len(members)) {
				t.Fatalf("%s was chosen again from %v", bad, answers)
			}
		}
	}
}

func TestADamagedMemberStaysWhileTheQuorumNeedsIt(t *testing.T) {
	t.Parallel()
	members := startThree(t)
	members[2].stop()
	<-members[2].done
	members[2].stopEtcd()
	members[0].etcd.Load().damaged.Store(true)
	time.Sleep(2 * (readPause + readTimeout))
	if members[0].State().Restarts > 0 {
		t.Error("it started again, which stops the store until the third member is back")
	}
}
