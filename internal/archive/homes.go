package archive

import (
	"maps"
	"slices"

	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/media"
)

// A camera's home is the subcluster that wrote its first manifest. Each later manifest with its objects repeats that. Every node reads
// all manifests and so knows all homes, but it indexes only the objects of the homes of which its subcluster is the indexer. Homes
// are in the log, so they outlast a move of the camera and a restore. Manifests of releases without subclusters have home 0.

// ListIndexers returns, in ascending order, the subclusters with a node for recordings that belongs to the cluster since its last restore.
func (a *Archive) ListIndexers() []control.SubclusterID {
	return control.ListSubclusters(control.FilterNodes(a.nodes.List(), func(node control.NodeInfo) bool {
		return !node.VoterOnly && (!node.PredatesRestore || node.ID == a.config.Self)
	}))
}

// findIndexer returns home itself if that is among ListIndexers, and otherwise the first of those.
func (a *Archive) findIndexer(home control.SubclusterID) control.SubclusterID {
	indexers := a.ListIndexers()
	if len(indexers) == 0 || slices.Contains(indexers, home) {
		return home
	}
	return indexers[0]
}

func (a *Archive) getSubcluster() control.SubclusterID { return a.nodes.GetSubcluster(a.config.Self) }

func (a *Archive) isIndexerOf(home control.SubclusterID) bool {
	return a.findIndexer(home) == a.getSubcluster()
}

// hasCurrentHomes reports whether the index includes exactly the homes of which this subcluster is now the indexer. A rebuild can take
// hours, so an index is not discarded to add a home whose nodes may yet follow a restore.
func (a *Archive) hasCurrentHomes(state *indexState) bool {
	for home, isIncluded := range state.Homes {
		mayReturn := home != a.getSubcluster() && slices.ContainsFunc(a.nodes.List(), func(node control.NodeInfo) bool {
			return node.Subcluster == home && !node.VoterOnly
		})
		if isIndexer := a.isIndexerOf(home); isIncluded && !isIndexer || !isIncluded && isIndexer && !mayReturn {
			return false
		}
	}
	return true
}

// getHome returns false for a camera that no manifest has named.
func (v *view) getHome(camera media.CameraID) (control.SubclusterID, bool) {
	if home, exists := getValue[control.SubclusterID](v, encodeKey(prefixHome, uint64(camera))); exists {
		return home, true
	}
	_, isIndexed := getValue[cameraRecord](v, encodeKey(prefixCamera, uint64(camera)))
	return 0, isIndexed
}

// isForeign reports whether the log has objects of camera that the index leaves out.
func (v *view) isForeign(state *indexState, camera media.CameraID) bool {
	home, exists := v.getHome(camera)
	return exists && !state.Homes[home]
}

// addHome decides, at the first manifest of home, whether the index includes it.
func (t *transaction) addHome(home control.SubclusterID) {
	if _, isKnown := t.state.Homes[home]; !isKnown {
		t.state.Homes = maps.Collect(maps.All(t.state.Homes))
		t.state.Homes[home] = t.isIndexerOf(home)
	}
}

// assignHome records that a manifest states home for camera, and reports whether the index includes that camera. Manifests
// disagree only if one was lost, or if two clusters continued one backup. The lowest home then wins, in whatever order they are applied.
func (t *transaction) assignHome(camera media.CameraID, home control.SubclusterID) (isIncluded bool) {
	known, exists := t.getHome(camera)
	if exists && known <= home {
		return t.state.Homes[known]
	}
	t.setValue(encodeKey(prefixHome, uint64(camera)), home)
	switch wasIncluded, isIncluded := t.state.Homes[known], t.state.Homes[home]; {
	case exists && isIncluded && !wasIncluded:
		t.state.GapCount++ // A comparison adopts the earlier objects.
	case exists && wasIncluded && !isIncluded:
		for _, object := range slices.Collect(t.scanByEnd(prefixObject, camera, allTimes)) {
			t.removeObject(object.ID)
		}
		t.deleteKey(encodeKey(prefixCamera, uint64(camera)))
	}
	return t.state.Homes[home]
}

// FindIndexers returns the subcluster to ask about each of cameras that this node's index leaves out. It sends no request.
func (a *Archive) FindIndexers(cameras ...media.CameraID) (indexers map[media.CameraID]control.SubclusterID, err error) {
	homes := map[media.CameraID]control.SubclusterID{}
	err = a.index.viewComplete(func(v *view) {
		state, _ := getValue[indexState](v, encodeKey(prefixState))
		if !slices.Contains(slices.Collect(maps.Values(state.Homes)), false) {
			return
		}
		for _, camera := range cameras {
			if home, exists := v.getHome(camera); exists && !state.Homes[home] {
				homes[camera] = home
			}
		}
	})
	indexers, byHome := map[media.CameraID]control.SubclusterID{}, map[control.SubclusterID]control.SubclusterID{}
	for camera, home := range homes {
		if _, isCached := byHome[home]; !isCached {
			byHome[home] = a.findIndexer(home)
		}
		if indexers[camera] = byHome[home]; byHome[home] == a.getSubcluster() {
			return nil, ErrNoIndex // The index is about to be rebuilt with that home, or awaits its nodes.
		}
	}
	return indexers, err
}

// selectFirstHome divides objects into those that share the home of the first, and the rest. A camera without a home gets this subcluster.
func (a *Archive) selectFirstHome(objects []Object) (home control.SubclusterID, selected, rest []Object, err error) {
	own := a.getSubcluster()
	err = a.index.view(func(v *view) {
		for i, object := range objects {
			known, exists := v.getHome(object.ID.Camera)
			if !exists {
				known = own
			}
			if i == 0 || known == home {
				home, selected = known, append(selected, object)
			} else {
				rest = append(rest, object)
			}
		}
	})
	return home, selected, rest, err
}
