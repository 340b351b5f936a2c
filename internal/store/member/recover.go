package member

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/brightbay/brightrelay/internal/store/disk"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/brightbay/brightrelay/internal/platform/durable"
	"github.com/brightbay/brightrelay/internal/platform/wait"
)

const (
	surveyPause = 50 * time.Millisecond
	// electionPatience allows for two elections. To start during one is safe, but may cost another.
	electionPatience = 4 * electionTimeout
	// runningDonorSpeed is how many times sooner a donor must answer if it runs, and so need not check its disk first.
	runningDonorSpeed = 12
	// waitLogInterval repeats the reason for a wait, which may need an operator.
	waitLogInterval = 5 * time.Second
)

const errMisconfigured = refusalError("the store's members differ from those that it was created with")

var errBadCopy = errors.New("the copy of the database")

// recoverAndStart starts etcd once its directory holds every acknowledged write.
func (m *server) recoverAndStart(ctx context.Context) error {
	if err := m.awaitWritable(ctx); err != nil {
		return err
	}
	if len(m.config.Members) == 1 {
		return m.startAlone()
	}
	if m.config.Reached.Applied > 0 {
		if started, err := m.startAgain(ctx); started || err != nil {
			return err
		}
	}
	logged := time.Now()
	var failedDonor, misfitDonor string
	var electingSince time.Time
	var fenced fence
	for ctx.Err() == nil {
		answers, absences := m.survey(ctx, failedDonor)
		if errors.Is(absences, disk.ErrNotChecked) || errors.Is(absences, errMisconfigured) {
			return absences
		}
		d, err := decide(m.config.Name, m.names(), answers)
		switch {
		case !errors.Is(err, errElecting):
			electingSince = time.Time{}
		case electingSince.IsZero():
			electingSince = time.Now()
		case time.Since(electingSince) > electionPatience:
			d, err = m.passOver(ctx, &fenced, answers)
		}
		// A founder says so first, and then asks all again. Of two that do, at least one hears of the other.
		if m.declareFounding(ctx, err == nil && d.donor == "") {
			continue
		}
		if err == nil && d.donor != "" {
			err = m.stage(ctx, d, answers[d.donor])
			// A running member's list may be damaged, so it takes two of them to show that this one's is wrong.
			if d.live && errors.Is(err, errMisconfigured) && (misfitDonor == "" || misfitDonor == d.donor) {
				misfitDonor, err = d.donor, fmt.Errorf("%w of %s: %s", errBadCopy, d.donor, err.Error())
			}
			if failedDonor = d.donor; errors.Is(err, errBadCopy) {
				m.reportBadCopy(ctx, d.donor)
			}
		}
		if err == nil {
			return m.startFrom(d, answers)
		}
		if errors.Is(err, errMisconfigured) {
			return err
		}
		reason := err.Error()
		if errors.Is(absences, errOtherRoster) {
			reason += ": " + absences.Error()
		}
		m.waiting.Store(&reason)
		if time.Since(logged) > waitLogInterval {
			m.log.Warn("store member is waiting", "reason", err, "unanswered", absences)
			logged = time.Now()
		}
		pause := surveyPause + rand.N(surveyPause)
		if errors.Is(err, syscall.ENOSPC) {
			pause = diskPause
		}
		wait.Sleep(ctx, pause)
	}
	return ctx.Err()
}

// declareFounding reports whether this member has only now become the founder. Its disk may have failed while it waited for the others, so it tries that first.
func (m *server) declareFounding(ctx context.Context, founds bool) (isNew bool) {
	isNew = founds && !m.founding.Load()
	m.founding.Store(founds && (!isNew || m.awaitWritable(ctx) == nil))
	return isNew
}

// startAgain is for a disk that the parent vouches for, which needs no other member. A copy is
// still better where there is a quorum to give one, since the disk may be why the last child ended.
func (m *server) startAgain(ctx context.Context) (started bool, err error) {
	if m.othersHaveQuorum(ctx) {
		answers, _ := m.survey(ctx, "")
		if d, _ := decide(m.config.Name, m.names(), answers); d.live && m.stage(ctx, d, answers[d.donor]) == nil {
			return true, m.startFrom(d, answers)
		}
	}
	if found, err := m.stopped(); err != nil || !m.config.Reached.isOn(found) || found.Term <= bootstrapTerm {
		return false, err // it was damaged or swapped under the parent, or its store never began
	}
	m.log.Info("store member goes on from its own disk")
	m.disk.Lock()
	defer m.disk.Unlock()
	return true, m.startEtcd()
}

// startAlone has only its own disk to go by. It refuses that of a larger cluster,
// with which it could never reach a quorum.
func (m *server) startAlone() error {
	m.disk.Lock()
	defer m.disk.Unlock()
	switch found, err := m.stopped(); {
	case err != nil:
		return err
	case found.NoAccess:
		return disk.ErrNoAccess
	case found.Damaged || !m.config.Reached.isOn(found):
		return refusalError("the disk is damaged: try backup --from-disk, then empty the disk and restore")
	case found.Members > 1:
		return fmt.Errorf("%w: it had %d", errMisconfigured, found.Members)
	case found.Committed.Index == 0 && found.Last.Index <= 1: // a first start was cut short, and etcd would wait for members that it never added
		if err := os.RemoveAll(dataDir(m.config.Dir)); err != nil {
			return err
		}
	}
	return m.startEtcd()
}

func (m *server) startFrom(d decision, answers map[string]status) error {
	m.disk.Lock()
	defer m.disk.Unlock()
	found, err := m.stopped()
	if err != nil {
		return err
	}
	if found.NoAccess {
		return disk.ErrNoAccess
	}
	if surveyed, ok := answers[m.config.Name]; ok && !d.live && found != surveyed.State {
		return errors.New("its disk has changed since the disks were compared")
	}
	if d.donor == "" {
		m.log.Info("creating a new store")
		if err := os.RemoveAll(dataDir(m.config.Dir)); err != nil {
			return err
		}
		return m.startEtcd()
	}
	m.log.Info("store member has caught up", "from", d.donor, "quorum_was_up", d.live)
	if err := m.setAsideIfForeign(found, answers[d.donor].Store); err != nil {
		return err
	}
	if err := errors.Join(os.Rename(m.stagingDir(), stagedDir(m.config.Dir)), durable.SyncDirs(m.config.Dir)); err != nil {
		return err
	}
	if err := m.finishReplacing(); err != nil {
		return err
	}
	return m.startEtcd()
}

// setAsideIfForeign keeps a disk that yields to another store, since it may be the last of its own, and dates can be wrong.
func (m *server) setAsideIfForeign(found disk.State, to disk.Identity) error {
	if found.Store.Label.ID == "" || found.Store.MayPrecede(to) {
		return nil
	}
	aside := filepath.Join(m.config.Dir, "earlier")
	if found.Store.IsLaterThan(to) {
		aside = filepath.Join(m.config.Dir, "later")
	}
	aside = unusedName(aside)
	m.log.Warn("this disk is of another store than the one that runs, and is set aside", "dir", aside)
	return os.Rename(dataDir(m.config.Dir), aside)
}

// unusedName adds a number to a path that is taken.
func unusedName(path string) string {
	for name, n := path, 2; ; name, n = fmt.Sprint(path, ".", n), n+1 {
		if _, err := os.Lstat(name); err != nil {
			return name
		}
	}
}

// awaitOtherStore returns once the other members have settled on a store that is not this one's. So ends
// a member that was cut off during a rebuild, or the loser of two that founded a store at once.
func (m *server) awaitOtherStore(ctx context.Context, etcd *running) error {
	for led := true; wait.Sleep(ctx, 2*electionTimeout); led = etcd.Lead() != 0 {
		if led || etcd.Lead() != 0 { // an election is no reason to read every log
			continue
		}
		answers, _ := m.survey(ctx, "")
		if d, err := decide(m.config.Name, m.names(), answers); err == nil && !etcd.store().SharesRaft(answers[d.donor].Store) {
			return fmt.Errorf("%s belongs to another store, which most members hold", d.donor)
		}
	}
	return ctx.Err()
}

// A new state is built in stagingDir, and counts once it is renamed to stagedDir.
func (m *server) stagingDir() string { return filepath.Join(m.config.Dir, "staging") }
func stagedDir(dir string) string    { return filepath.Join(dir, "staged") }

// currentDir holds the member's state. A start that was cut short leaves its checked copy in stagedDir.
func currentDir(dir string) string {
	if _, err := os.Stat(stagedDir(dir)); err == nil {
		return stagedDir(dir)
	}
	return dataDir(dir)
}

// finishReplacing moves a staged state into place. It is safe to interrupt.
func (m *server) finishReplacing() error {
	if currentDir(m.config.Dir) != stagedDir(m.config.Dir) {
		return nil
	}
	if err := os.RemoveAll(dataDir(m.config.Dir)); err != nil {
		return err
	}
	return errors.Join(os.Rename(stagedDir(m.config.Dir), dataDir(m.config.Dir)), durable.SyncDirs(m.config.Dir))
}

// stage builds this member's next directory from the donor's state, which must hold all that it did in the survey.
func (m *server) stage(ctx context.Context, d decision, surveyed status) (err error) {
	dir := m.stagingDir()
	defer func() {
		if err != nil {
			_ = os.RemoveAll(dir) // it may be what fills the disk
		}
	}()
	if err := errors.Join(os.RemoveAll(dir), os.MkdirAll(datadir.ToSnapDir(dir), 0o700)); err != nil {
		return err
	}
	log, err := m.download(ctx, d, surveyed.Running, datadir.ToBackendFileName(dir))
	if err != nil {
		return fmt.Errorf("copying the state of %s: %w", d.donor, err)
	}
	db, err := disk.ReadDatabase(datadir.ToBackendFileName(dir))
	if errors.Is(err, disk.ErrNotChecked) {
		return err
	} else if err != nil {
		return fmt.Errorf("%w of %s: %w", errBadCopy, d.donor, err)
	}
	if err := log.Covers(db); err != nil {
		return err
	}
	if !d.live && (log.State().Last.Compare(surveyed.Last) < 0 || !surveyed.Store.MayPrecede(log.StoreOf(db.Store))) {
		return fmt.Errorf("the disk of %s has changed since the disks were compared", d.donor)
	}
	id, err := m.ownID(log, db)
	if err != nil {
		return err
	}
	log.Metadata = &pb.Metadata{NodeID: &id, ClusterID: log.Metadata.ClusterID}
	// A vote for itself stands in for whichever vote it has forgotten. After a cold
	// start the term is a new one, which unseats a leader that remembers too much.
	log.HardState = &raftpb.HardState{
		Term:   new(max(d.term, log.State().Term)),
		Vote:   &id,
		Commit: new(max(log.HardState.GetCommit(), db.Applied)),
	}
	if err := log.Write(dir); err != nil {
		return err
	}
	return durable.SyncDirs(datadir.ToSnapDir(dir), datadir.ToMemberDir(dir), dir)
}

func (m *server) download(ctx context.Context, d decision, runs bool, database string) (*disk.Log, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	mayStall := min(stallTimeout<<min(m.brokenCopies, 8), mostStall)
	path, patience := imagePath+"?stall="+mayStall.String(), m.donorPatience
	if d.live {
		path, patience = path+"&live", barrierTimeout+mayStall
	} else if runs {
		patience /= runningDonorSpeed
	}
	stall := time.AfterFunc(patience, cancel)
	defer stall.Stop()
	body, err := m.call(ctx, http.MethodPost, d.donor, path)
	if err != nil {
		if !d.live && ctx.Err() != nil {
			m.donorPatience *= 2
		}
		return nil, err
	}
	defer body.Close()
	file, err := os.OpenFile(database, os.O_CREATE|os.O_WRONLY, 0o600)
	if err != nil {
		return nil, err
	}
	log, err := receiveImage(progressReader{body, stall, mayStall}, file)
	if err != nil {
		m.brokenCopies++
	}
	return log, errors.Join(err, file.Sync(), file.Close())
}

// ownID finds this member among a store's, and checks that they are those configured.
func (m *server) ownID(log *disk.Log, db disk.Database) (uint64, error) {
	members := log.Members(db)
	if len(members) < len(m.config.Members) && log.State().Last.Index <= uint64(len(members)) {
		return 0, errors.New("the new store is still adding its members")
	}
	var found []string
	var id uint64
	for _, member := range members {
		found = append(found, fmt.Sprintf("%s=%s", member.Name, member.PeerURLs))
		if member.Name == m.config.Name {
			id = uint64(member.ID)
		}
	}
	if !m.areConfigured(members) {
		return 0, fmt.Errorf("%w: %v", errMisconfigured, found)
	}
	return id, nil
}

func (m *server) areConfigured(members []membership.Member) bool {
	return len(members) == len(m.config.Members) && !slices.ContainsFunc(members, func(member membership.Member) bool {
		return !slices.Equal(member.PeerURLs, []string{"https://" + m.config.Members[member.Name]})
	})
}
