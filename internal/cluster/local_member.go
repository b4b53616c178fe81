package cluster

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/cluster/member"
	"example.com/fieldcam/internal/cluster/statedir"
	"example.com/fieldcam/internal/cluster/voters"
)

const (
	// joinRetryDelay is how long a node that failed to start a member makes no offer, so that the leader
	// picks another node instead of one with a broken disk.
	joinRetryDelay = 2 * time.Second
	// The delay doubles with each member.ErrFailed, which leaks that member's memory and open files.
	maxRetryDoublings = 12
)

// localMember is this node's etcd member and the durable record of it. Only the supervisor's
// goroutine starts and discards the member.
type localMember struct {
	node      control.NodeID
	directory *statedir.Directory
	disk      *stateDisk
	template  member.Config
	running   *atomic.Pointer[member.Member]

	mutex sync.Mutex
	// record is always durable.
	record statedir.Membership
	// log is zero while the member has a leader, and if the stored member is unreadable.
	log          voters.Log
	isUnreadable bool
	offeredName  string
	// retryAt is the time before which the node neither offers nor resumes a member.
	retryAt time.Time

	// These fields belong to the supervisor's goroutine.
	failureCount   int
	hasLockedFiles bool
	hasMovedPeers  bool
}

func newMemberName(node control.NodeID) string {
	return voters.FormatMemberName(node, rand.Text()[:13])
}

func loadLocalMember(node control.NodeID, directory *statedir.Directory, template member.Config, running *atomic.Pointer[member.Member]) (*localMember, error) {
	record, err := directory.ReadMembership()
	if err != nil {
		return nil, err
	}
	if !member.Exists(template.Directory) {
		record.MemberName = ""
	}
	l := &localMember{node: node, directory: directory, template: template, running: running, record: record, offeredName: newMemberName(node)}
	l.disk = &stateDisk{directory: directory}
	if record.MemberName != "" {
		l.loadStoredLog()
	}
	return l, nil
}

func (l *localMember) getRecord() statedir.Membership {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.record
}

func (l *localMember) getConfig() member.Config {
	record, memberConfig := l.getRecord(), l.template
	memberConfig.Name, memberConfig.Lineage = record.MemberName, member.GetLineage(record.Position.JoinIndex)
	return memberConfig
}

// getStatus returns the part of the node's status that describes its member.
func (l *localMember) getStatus() voters.Status {
	lacksSpace := l.running.Load() == nil && !l.directory.HasFreeBytes(minJoiningBytes) // The last probe may be a second old.
	l.mutex.Lock()
	status := voters.Status{Node: l.node, MemberName: l.offeredName, Log: l.log, Committed: l.record.Committed}
	if err := l.disk.getError(); err != nil {
		status.DiskError = err.Error()
	}
	if time.Now().Before(l.retryAt) || lacksSpace || status.DiskError != "" {
		status.MemberName = ""
	}
	storedName, isUnreadable, running := l.record.MemberName, l.isUnreadable, l.running.Load()
	l.mutex.Unlock()
	switch {
	case running != nil:
		status.State, status.MemberName, status.View = voters.MemberRunning, storedName, running.View()
		status.Committed = voters.MaxPosition(status.Committed, running.AppliedPosition())
	case storedName != "" && !isUnreadable:
		status.State = voters.MemberStored
	}
	return status
}

func (l *localMember) setLog(log voters.Log, isUnreadable bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.log, l.isUnreadable = log, isUnreadable
}

func (l *localMember) loadStoredLog() {
	if l.hasLockedFiles {
		l.setLog(voters.Log{}, false) // A stored member without a log counts as silent.
		return
	}
	log, err := member.ReadStoredLog(l.getConfig())
	if err != nil {
		l.template.Logger.Error("the etcd member on disk is unreadable; this node will join as a learner", "error", err)
	}
	l.setLog(log, err != nil)
}

func (l *localMember) delayRetry(delay time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.retryAt = time.Now().Add(max(delay, time.Until(l.retryAt)))
}

// recordFailure follows member.ErrFailed.
func (l *localMember) recordFailure() {
	l.template.Logger.Error("the etcd member has failed; this node has no vote until state_directory accepts writes")
	l.delayRetry(joinRetryDelay << min(l.failureCount, maxRetryDoublings))
	l.failureCount, l.hasLockedFiles = l.failureCount+1, true
	l.loadStoredLog()
}

// recoverFailedMember turns a failed member into a stored one, once the disk works.
func (l *localMember) recoverFailedMember() error {
	if !l.hasLockedFiles || time.Now().Before(l.retryAt) || l.disk.getError() != nil {
		return nil
	}
	if err := member.ReplaceLockedFiles(l.template.Directory); err != nil {
		l.delayRetry(joinRetryDelay)
		return fmt.Errorf("copy the files of the failed etcd member: %w", err)
	}
	l.hasLockedFiles = false
	l.loadStoredLog()
	return nil
}

// refreshRunningLog reads the log of a running member if isNeeded, and otherwise clears it.
func (l *localMember) refreshRunningLog(ctx context.Context, isNeeded bool) (err error) {
	if running := l.running.Load(); running != nil {
		var log voters.Log
		if isNeeded {
			log, err = running.ReadLog(ctx)
		}
		l.setLog(log, false)
	}
	return err
}

// isFirstVoterAlone is voters.Log.IsFirstVoterAlone for the stored or running member. It is unknown while the member stops.
func (l *localMember) isFirstVoterAlone(ctx context.Context) (isAlone, isKnown bool) {
	running := l.running.Load()
	if running == nil {
		status := l.getStatus()
		return status.Log.IsFirstVoterAlone(), status.State == voters.MemberAbsent || status.Log.MemberName != ""
	}
	if len(running.View().ListVoterNames()) > 1 {
		return false, true
	}
	log, err := running.ReadLog(ctx) // The view lags while the member replays its log.
	return err == nil && log.IsFirstVoterAlone(), err == nil
}

func (l *localMember) mayBeFirstVoterAlone(ctx context.Context) bool {
	isAlone, isKnown := l.isFirstVoterAlone(ctx)
	return isAlone || !isKnown
}

// updateRecord writes the record as changed by change, and only then publishes the change.
func (l *localMember) updateRecord(change func(*statedir.Membership)) error {
	record := l.getRecord()
	change(&record)
	if err := l.directory.WriteMembership(record); err != nil {
		return err
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if record.MemberName != l.record.MemberName {
		l.log, l.isUnreadable = voters.Log{}, false
	}
	l.record = record
	return nil
}

// joinAsLearner starts a new member under the offered name, which leader lists.
func (l *localMember) joinAsLearner(name string, leader voters.View) error {
	err := l.createMember(name, leader)
	if err == nil {
		return nil
	}
	l.delayRetry(joinRetryDelay)
	return errors.Join(err, l.discardMember(voters.LogPosition{}))
}

func (l *localMember) createMember(name string, leader voters.View) error {
	if err := os.RemoveAll(l.template.Directory); err != nil {
		return err
	}
	if err := l.updateRecord(func(record *statedir.Membership) {
		record.MemberName, record.Position = name, voters.DiskPosition{JoinIndex: leader.MaxIndex}
	}); err != nil {
		return err
	}
	return l.startMember(leader)
}

// resumeMember starts the stored member. Generation 0 thus marks a first node that has never run.
func (l *localMember) resumeMember(term uint64, peers map[control.NodeID]voters.Status) error {
	if err := member.RaiseTerm(l.getConfig(), term); err != nil {
		return err
	}
	hasMovedPeers, err := member.UpdatePeerAddresses(l.getConfig(), peers)
	if err != nil {
		return err
	}
	l.hasMovedPeers = l.hasMovedPeers || hasMovedPeers
	if err := l.updateRecord(func(record *statedir.Membership) { record.Position.Generation++ }); err != nil {
		return err
	}
	return l.startMember(voters.View{})
}

// startMember starts the member in the record. leader is zero for one that has run before.
func (l *localMember) startMember(leader voters.View) error {
	memberConfig := l.getConfig()
	memberConfig.Peers, memberConfig.JoinIndex, memberConfig.HasMovedPeers = leader.Members, leader.MaxIndex, l.hasMovedPeers
	if l.getRecord().Position.Generation > 0 {
		memberConfig.ResumeMarker = control.ResumeMarkerPrefix + rand.Text()
	}
	started, err := member.Start(memberConfig)
	if err == nil {
		l.running.Store(started)
	} else if errors.Is(err, member.ErrFailed) {
		l.recordFailure()
	}
	return err
}

// stopMember stops the running member. Its name is never offered again.
func (l *localMember) stopMember() {
	l.mutex.Lock()
	running := l.running.Swap(nil)
	if l.offeredName == l.record.MemberName {
		l.offeredName = newMemberName(l.node)
	}
	l.mutex.Unlock()
	if running == nil {
		return
	}
	if running.Stop(); running.HasFailed() {
		l.recordFailure()
	}
}

// discardMember stops and deletes the member, and keeps committed in place of its log.
func (l *localMember) discardMember(committed voters.LogPosition) error {
	l.stopMember()
	if err := l.updateRecord(func(record *statedir.Membership) {
		record.MemberName, record.Committed = "", voters.MaxPosition(record.Committed, committed)
	}); err != nil {
		return err
	}
	l.hasLockedFiles, l.hasMovedPeers = false, false
	return os.RemoveAll(l.template.Directory)
}
