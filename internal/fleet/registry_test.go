package fleet

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/client/apierror"
	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/cluster/control/controltest"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/wire"
)

// groupScope covers one group, or all of them if it is empty.
type groupScope string

func (s groupScope) CoversGroup(group string) bool { return s == "" || string(s) == group }

var (
	addOptions    = ImportOptions{Scope: groupScope("")}
	importOptions = ImportOptions{Scope: groupScope(""), UpdateExisting: true}
)

func newRegistry(t testing.TB, store control.Store) *Registry {
	registry := New(Config{
		Store:           store,
		IngestAddresses: func(media.CameraID) []string { return []string{"192.0.2.1:7000"} },
		NewRecordOp: func(id media.CameraID, key wire.PublicKey) control.Op {
			return control.Put(fmt.Sprint("keys/", id), key[:]).IfRevision(0)
		},
	})
	t.Cleanup(registry.Close)
	return registry
}

// newEntries reads rows of the form "name/group".
func newEntries(rows ...string) []Entry {
	entries := make([]Entry, len(rows))
	for index, row := range rows {
		name, group, _ := strings.Cut(row, "/")
		entries[index] = Entry{Row: index + 1, Name: name, Group: group}
	}
	return entries
}

func listRows(registry *Registry) (rows []string) {
	for _, camera := range registry.ListCameras() {
		rows = append(rows, camera.Name+"/"+camera.Group)
	}
	return rows
}

func importRows(t *testing.T, registry *Registry, rows ...string) []Change {
	changes, err := registry.Import(t.Context(), newEntries(rows...), importOptions)
	require.NoError(t, err)
	return changes
}

func TestImportIssuesKeysThatMatchTheStoredPublicKeys(t *testing.T) {
	store := controltest.NewStore()
	changes := importRows(t, newRegistry(t, store), "unit 10/Patrol", "  Unit   9 ")
	require.Len(t, changes, 2)
	for _, change := range changes {
		key, err := wire.ParseStreamKey(change.StreamKey)
		require.NoError(t, err)
		require.Equal(t, change.ID, key.Camera)
		stored, err := store.Get(t.Context(), fmt.Sprint("keys/", change.ID))
		require.NoError(t, err)
		require.Equal(t, key.Private.Public(), wire.PublicKey(stored[0].Value))
	}
	require.Equal(t, []string{"Unit 9/default", "unit 10/patrol"}, listRows(newRegistry(t, store)))
}

func TestRepeatedImportChangesOnlyWhatDiffers(t *testing.T) {
	registry := newRegistry(t, controltest.NewStore())
	importRows(t, registry, "A/patrol", "B/patrol", "C/fire")
	require.Empty(t, importRows(t, registry, "a/PATROL", "B/patrol", "C"))

	changes := importRows(t, registry, "A/patrol", "B/fire")
	require.Len(t, changes, 1)
	require.Empty(t, changes[0].StreamKey)
	require.Equal(t, []string{"A/patrol", "B/fire", "C/fire"}, listRows(registry))
}

func TestImportReportsEveryInvalidRowAndChangesNothing(t *testing.T) {
	registry := newRegistry(t, controltest.NewStore())
	importRows(t, registry, "Engine 1/fire")
	entries := newEntries("Unit 1/patrol", "/patrol", "UNIT 1/patrol", "=1+1/patrol", "a\x1b[0m/patrol", "Unit 2/fire", "Engine 1/patrol",
		strings.Repeat("x", 101))
	_, err := registry.Import(t.Context(), entries, ImportOptions{Scope: groupScope("patrol"), UpdateExisting: true})
	require.EqualError(t, err, `invalid rows: 7 of 8; nothing was changed
  row 2: name is empty
  row 3: name "UNIT 1" is also in row 1
  row 4: name "=1+1" must not start with any of "=+-@*"
  row 5: name "a\x1b[0m" contains a control, invisible or undecodable character
  row 6: group "fire" is outside your camera groups
  row 7: name "Engine 1" is already in use
  row 8: name has 101 characters, more than the limit of 100`)
	require.Equal(t, []string{"Engine 1/fire"}, listRows(registry))
}

func TestDryRunIssuesNoKey(t *testing.T) {
	registry := newRegistry(t, controltest.NewStore())
	changes, err := registry.Import(t.Context(), newEntries("A"), ImportOptions{Scope: groupScope(""), DryRun: true})
	require.NoError(t, err)
	require.Equal(t, []Change{{Camera: Camera{Name: "A", Group: DefaultGroup}}}, changes)
	require.Empty(t, listRows(registry))
}

func TestConcurrentNodesRegisterEachNameOnce(t *testing.T) {
	const nameCount = 20
	store := controltest.NewStore()
	var (
		nodes      sync.WaitGroup
		addedCount atomic.Int64
	)
	for range 4 {
		registry := newRegistry(t, store)
		nodes.Go(func() {
			for index := range nameCount {
				changes, _ := registry.Import(t.Context(), newEntries(fmt.Sprint("Unit ", index)), addOptions)
				addedCount.Add(int64(len(changes)))
			}
		})
	}
	nodes.Wait()
	require.EqualValues(t, nameCount, addedCount.Load())
	require.Len(t, listRows(newRegistry(t, store)), nameCount)
}

// quorumLosingStore loses its quorum after each commit of cameras.
type quorumLosingStore struct{ *controltest.Store }

func (s quorumLosingStore) Commit(ctx context.Context, ops ...control.Op) (control.Revision, error) {
	defer s.SetQuorum(len(ops) == 1)
	return s.Store.Commit(ctx, ops...)
}

func TestInterruptedImportReturnsCommittedKeysAndResumes(t *testing.T) {
	store := quorumLosingStore{controltest.NewStore()}
	registry := newRegistry(t, store)
	rows := make([]string, camerasPerCommit+1)
	for index := range rows {
		rows[index] = fmt.Sprint("Unit ", index)
	}
	changes, err := registry.Import(t.Context(), newEntries(rows...), importOptions)
	require.ErrorIs(t, err, control.ErrUnavailable)
	require.Len(t, changes, camerasPerCommit)
	require.NotEmpty(t, changes[camerasPerCommit-1].StreamKey)

	store.SetQuorum(true)
	require.Len(t, importRows(t, registry, rows...), 1)
}

func TestUpdateCameraKeepsNamesUniqueAndStaysInScope(t *testing.T) {
	registry, ctx, scope := newRegistry(t, controltest.NewStore()), t.Context(), groupScope("patrol")
	importRows(t, registry, "A/patrol", "B/fire")
	_, err := registry.UpdateCamera(ctx, 1, "b", "", scope)
	require.True(t, apierror.HasCode(err, apierror.Conflict), err)
	_, err = registry.UpdateCamera(ctx, 1, "", "fire", scope)
	require.True(t, apierror.HasCode(err, apierror.Forbidden), err)
	_, err = registry.UpdateCamera(ctx, 2, "", "patrol", scope)
	require.True(t, apierror.HasCode(err, apierror.NotFound), err)

	_, err = registry.UpdateCamera(ctx, 1, "C", "", scope)
	require.NoError(t, err)
	require.Nil(t, registry.FindCamera("A"))
	require.Equal(t, []string{"B/fire", "C/patrol"}, listRows(registry))
}

func TestRestoreSkipsIDsThatMayHaveBeenIssued(t *testing.T) {
	seed := NewSeedOp()
	previousID := media.CameraID(MaxCameraCount)
	for _, elapsed := range []time.Duration{0, time.Hour} {
		entry, err := AdvanceForRestore(control.Entry{Key: seed.Key, Value: seed.Value}, elapsed)
		require.NoError(t, err)
		store := controltest.NewStore()
		_, err = store.Commit(t.Context(), control.Put(entry.Key, entry.Value))
		require.NoError(t, err)
		id := importRows(t, newRegistry(t, store), "A")[0].ID
		require.Greater(t, id, previousID)
		previousID = id
	}
}

func TestNameAddedBeforeAndAfterARestoreIdentifiesOneCamera(t *testing.T) {
	store := controltest.NewStore()
	running := newRegistry(t, store)
	for _, camera := range []Camera{{ID: 20_000, Name: "unit 7", Group: "fire"}, {ID: 9, Name: "Unit 7", Group: "patrol"}} {
		_, err := store.Commit(t.Context(), camera.newPutOp())
		require.NoError(t, err)
	}
	require.NoError(t, store.Sync(t.Context()))
	for _, registry := range []*Registry{running, newRegistry(t, store)} {
		require.Equal(t, []string{"unit 7/fire", "Unit 7 (camera 9)/patrol"}, listRows(registry))
		require.EqualValues(t, 20_000, registry.FindCamera("Unit 7").ID)
		require.EqualValues(t, 9, registry.FindCamera("Unit 7 (camera 9)").ID)
	}
	_, err := store.Commit(t.Context(), cameraSchema.DeleteOp("20000"))
	require.NoError(t, err)
	require.NoError(t, store.Sync(t.Context()))
	require.EqualValues(t, 9, running.FindCamera("Unit 7").ID)
	require.Nil(t, running.FindCamera("Unit 7 (camera 9)"))
}

func TestNamesThatDifferInInvisibleCharactersHaveOneKey(t *testing.T) {
	for _, invisible := range []string{"\u200c", "\u200d", "\ufe0f", "\u034f", "\u3164", "\u2800"} {
		name, err := parseName("name", "Unit 214"+invisible)
		require.NoError(t, err)
		require.Equal(t, foldName("Unit 214"), foldName(name), "%+q", invisible)
		_, err = parseName("name", invisible)
		require.ErrorContains(t, err, "empty")
	}
}

func TestMergeOfTwoCamerasWithOneIDListsTheOtherAndKeepsTheRetentionOfBoth(t *testing.T) {
	newEntry := func(camera Camera) control.Entry {
		return control.Entry{Key: camera.newPutOp().Key, Value: camera.newPutOp().Value, Revision: 1}
	}
	entry := newEntry(Camera{ID: 7, Name: "Unit 1", Group: "patrol", CreatedAt: 10})
	value, unapplied, err := MergeCameras(entry, newEntry(Camera{ID: 7, Name: "Engine 2", Group: "fire", CreatedAt: 20}), control.MergeContext{})
	entry.Value = value
	require.NoError(t, err)
	merged, err := cameraSchema.DecodeEntry(entry)
	require.NoError(t, err)
	require.Contains(t, unapplied, `Camera "Unit 1" had the name "Engine 2".`)
	require.NotZero(t, merged.Value.FormerGroups["fire"])
}
