package member

import "testing"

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
	for _, bad := range m.names() { // its own answer always comes first
		eventually(t, "another donor", func() bool {
			answers, _ := m.survey(t.Context(), bad)
			d, err := decide(m.config.Name, m.names(), answers)
			return err == nil && d.live && d.donor != bad
		})
	}
}
