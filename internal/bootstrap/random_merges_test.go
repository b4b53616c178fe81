package bootstrap

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/auth"
	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/cluster/control/controltest"
	"example.com/fieldcam/internal/recording/retention"
)

var mergeSeedCount = flag.Uint64("merge-seeds", 300, "number of seeds of TestRandomHistoriesMergeInAnyOrderAndGiveNoAccess")

var (
	testUserSchema  = control.Schema[auth.User]{Prefix: "auth/users/", Version: 1, Tracking: control.TrackWrites}
	testTokenSchema = control.Schema[auth.Token]{Prefix: "auth/tokens/", Version: 1, Tracking: control.TrackWrites}
	testRoles       = []auth.Role{auth.RoleViewer, auth.RoleSupervisor, auth.RoleAdministrator}
	testGroups      = [][]string{{"*"}, {"a"}, {"b"}, {"a", "b"}, {}}
)

// history is a control state whose revisions are in one lineage.
type history struct {
	*controltest.Store
	t       testing.TB
	lineage control.Revision
}

func (h history) Watch(prefix string, receive func(control.Update)) func() {
	return h.Store.Watch(prefix, func(update control.Update) {
		update.Revision += h.lineage << control.LineageShift
		receive(update)
	})
}

func (h history) takeSnapshot() (snapshot control.Update) {
	h.Watch("", func(update control.Update) { snapshot = update })()
	return snapshot
}

func (h history) commitOps(ops ...control.Op) {
	_, err := h.Commit(h.t.Context(), ops...)
	require.NoError(h.t, err)
}

// forkHistory continues snapshot as a clone or a rollback does, with the same lineage and revisions that repeat.
func forkHistory(t *testing.T, snapshot control.Update) history {
	h := history{controltest.NewStore(), t, snapshot.Revision >> control.LineageShift}
	for _, entry := range snapshot.Entries {
		h.commitOps(control.Put(entry.Key, entry.Value))
	}
	return h
}

func restoreHistory(t testing.TB, backup control.Update, lineage control.Revision, isPromoted bool) history {
	h := history{controltest.NewStore(), t, lineage}
	ops, err := RestoreRules.BuildSeed(backup, time.Now(), lineage<<control.LineageShift)
	require.NoError(t, err)
	for batch := range slices.Chunk(ops, control.MaxCommitOps/4) {
		h.commitOps(batch...)
	}
	if isPromoted {
		h.commitOps(control.SeedSchema.PutOp(control.FindSeed(h.takeSnapshot().Entries).Name, control.Seed{IsSeed: true}))
	}
	return h
}

func decodeRows[T any](schema control.Schema[T], snapshot control.Update) map[string]T {
	rows := map[string]T{}
	for _, entry := range snapshot.Entries {
		if strings.HasPrefix(entry.Key, schema.Prefix) {
			row, _ := schema.DecodeEntry(entry)
			rows[row.Name] = row.Value
		}
	}
	return rows
}

// makeRandomChange returns the key that it has changed. now is the number of the change.
func (h history) makeRandomChange(random *rand.Rand, now int64) string {
	snapshot, name := h.takeSnapshot(), fmt.Sprint(random.IntN(2))
	account := auth.Account{Name: name, Grant: auth.Grant{Role: auth.RoleAdministrator, Groups: []string{"*"}}, CreatedAt: time.Unix(now, 0)}
	user, hasUser := decodeRows(testUserSchema, snapshot)[name]
	_, hasToken := decodeRows(testTokenSchema, snapshot)[name]
	holds := slices.Sorted(maps.Keys(decodeRows(retention.HoldSchema, snapshot)))
	var op control.Op
	switch kind := random.IntN(12); {
	case kind == 0 && hasToken:
		op = testTokenSchema.DeleteOp(name)
	case kind <= 1 && !hasToken:
		op = testTokenSchema.PutOp(name, auth.Token{Account: account, Digest: fmt.Sprint(now)})
	case kind == 2 && len(holds) > 0 && !control.FindSeed(snapshot.Entries).Value.Restore.IsQuarantined:
		op = retention.HoldSchema.DeleteOp(holds[random.IntN(len(holds))])
	case kind <= 3:
		op = retention.HoldSchema.PutOp(fmt.Sprint(now), retention.Hold{})
	case kind == 4 && random.IntN(4) == 0:
		op = retention.RuleSchema.DeleteOp(name)
	case kind <= 5:
		op = retention.RuleSchema.PutOp(name, retention.Rule{Group: name, Period: time.Duration(1+random.IntN(9)) * time.Hour})
	case !hasUser:
		op = testUserSchema.PutOp(name, auth.User{Account: account})
	case kind == 6 && random.IntN(2) == 0:
		op = testUserSchema.DeleteOp(name)
	default:
		[]func(){
			func() { user.Role = testRoles[random.IntN(len(testRoles))] }, func() { user.Groups = testGroups[random.IntN(len(testGroups))] },
			func() { user.Disabled = !user.Disabled }, func() { user.PasswordChangedAt = now },
		}[random.IntN(4)]()
		op = testUserSchema.PutOp(name, user)
	}
	h.commitOps(op)
	return op.Key
}

// describeEffects lists what a state admits and keeps. A disabled user admits nothing, like an absent one.
func describeEffects(snapshot control.Update) []any {
	users := decodeRows(testUserSchema, snapshot)
	for name, user := range users {
		if user.Generation = ""; user.Disabled {
			delete(users, name)
		} else {
			user.Groups = append([]string{}, user.Groups...)
			users[name] = user
		}
	}
	return []any{users, decodeRows(testTokenSchema, snapshot), decodeRows(retention.HoldSchema, snapshot), decodeRows(retention.RuleSchema, snapshot)}
}

// Histories fork by clones, rollbacks, drills and restores. The last restore of one state then merges all the others.
func TestRandomHistoriesMergeInAnyOrderAndGiveNoAccess(t *testing.T) {
	for seed := range *mergeSeedCount {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			random, current := rand.New(rand.NewPCG(seed, 0)), history{controltest.NewStore(), t, 1}
			current.commitOps(retention.RuleSchema.PutOp("first", retention.Rule{}))
			// changes has, for each state, the last change of each key, and ancestors all changes that precede it.
			states, changes, ancestors := []control.Update{current.takeSnapshot()}, []map[string]int64{{}}, []map[int64]bool{{}}
			for now, parent := int64(1), 0; now <= 40; now, parent = now+1, len(states)-1 {
				if kind := random.IntN(24); kind < 3 {
					parent = random.IntN(len(states))
					if current = forkHistory(t, states[parent]); kind > 0 {
						current = restoreHistory(t, states[parent], control.Revision(now+1), kind == 1)
					}
				}
				changed, preceding := maps.Clone(changes[parent]), maps.Clone(ancestors[parent])
				changed[current.makeRandomChange(random, now)], preceding[now] = now, true
				states, changes, ancestors = append(states, current.takeSnapshot()), append(changes, changed), append(ancestors, preceding)
			}
			backup, disks := random.IntN(len(states)), random.Perm(len(states))[:4]
			var results []control.Update
			for range 3 {
				restored := restoreHistory(t, states[backup], 100, true)
				random.Shuffle(len(disks), func(i, j int) { disks[i], disks[j] = disks[j], disks[i] })
				for _, disk := range append(disks, disks[0]) {
					require.NoError(t, RestoreRules.MergeState(t.Context(), restored, states[disk]))
				}
				results = append(results, restored.takeSnapshot())
				require.Equal(t, describeEffects(results[0]), describeEffects(restored.takeSnapshot()))
			}
			requireNoMoreAccess(t, results[0], states[backup], func(string) bool { return true }, false)
			for _, disk := range disks {
				isNew := func(key string) bool { return changes[disk][key] != 0 && !ancestors[backup][changes[disk][key]] }
				requireNoMoreAccess(t, results[0], states[disk], isNew, control.FindSeed(states[disk].Entries).Value.Restore.IsQuarantined)
			}
			requireUnreleasedHolds(t, results[0], states, changes, backup, disks)
		})
	}
}

// requireNoMoreAccess checks the keys of source for which applies reports true. An account of one name that was created earlier
// than the merged one is another account.
func requireNoMoreAccess(t *testing.T, merged, source control.Update, applies func(key string) bool, isQuarantined bool) {
	for name, token := range decodeRows(testTokenSchema, merged) {
		if other, exists := decodeRows(testTokenSchema, source)[name]; applies(testTokenSchema.Key(name)) {
			require.True(t, exists && (isQuarantined || !other.CreatedAt.After(token.CreatedAt)), "token %s", name)
		}
	}
	for name, user := range decodeRows(testUserSchema, merged) {
		if other, exists := decodeRows(testUserSchema, source)[name]; applies(testUserSchema.Key(name)) && !user.Disabled {
			require.True(t, exists && !other.Disabled, "user %s", name)
			isLimited := other.CreatedAt.Equal(user.CreatedAt) && other.Includes(user.Grant) && user.PasswordChangedAt >= other.PasswordChangedAt
			require.True(t, isQuarantined || isLimited || other.CreatedAt.Before(user.CreatedAt), "user %s", name)
		}
	}
	for name, rule := range decodeRows(retention.RuleSchema, merged) {
		if other, exists := decodeRows(retention.RuleSchema, source)[name]; applies(retention.RuleSchema.Key(name)) && !isQuarantined {
			require.True(t, exists && rule.Period >= other.Period, "rule %s", name)
		}
	}
}

func requireUnreleasedHolds(t *testing.T, merged control.Update, states []control.Update, changes []map[string]int64, backup int, disks []int) {
	for _, source := range append(disks, backup) {
		for id := range decodeRows(retention.HoldSchema, states[source]) {
			isReleased := slices.ContainsFunc(append(disks, backup), func(other int) bool {
				_, isHeld := decodeRows(retention.HoldSchema, states[other])[id]
				return !isHeld && changes[other][retention.HoldSchema.Key(id)] != 0 &&
					(other == backup || !control.FindSeed(states[other].Entries).Value.Restore.IsQuarantined)
			})
			_, isHeld := decodeRows(retention.HoldSchema, merged)[id]
			require.Equal(t, !isReleased, isHeld, "hold %s", id)
		}
	}
}
