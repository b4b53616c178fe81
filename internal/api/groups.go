package api

import (
	"maps"
	"slices"
	"time"

	"example.com/fieldcam/client"
	"example.com/fieldcam/client/apierror"
	"example.com/fieldcam/internal/fleet"
)

// findPathGroup returns the name of the group that the path names, if listGroups has it.
func (s *Server) findPathGroup(c *call) (string, error) {
	name, err := fleet.ParseGroup(c.request.PathValue("group"))
	if err != nil {
		return "", err
	}
	if err := s.Store.Sync(c.ctx); err != nil {
		return "", err
	}
	list, _ := s.listGroups(c)
	if !slices.ContainsFunc(list.Groups, func(group client.Group) bool { return group.Name == name }) {
		return "", apierror.Errorf(apierror.NotFound, "group %q has no cameras or is outside your camera groups", name)
	}
	return name, nil
}

// listGroups returns the groups that have or had a camera, or have a retention period or upload settings.
func (s *Server) listGroups(c *call) (client.GroupList, error) {
	cameraCounts, periods := s.Fleet.CountByGroup(), map[string]time.Duration{}
	for _, name := range slices.AppendSeq(s.Upload.ListConfiguredGroups(), maps.Keys(cameraCounts)) {
		periods[name] = 0
	}
	formerCounts := map[string]int{}
	for _, camera := range s.Fleet.ListCameras() {
		for name := range camera.FormerGroups {
			if periods[name] = 0; name != camera.Group {
				formerCounts[name]++
			}
		}
	}
	for _, rule := range s.Recording.ListRetention() {
		periods[rule.Group] = rule.Period
	}
	list := client.GroupList{Groups: []client.Group{}}
	for _, name := range slices.Sorted(maps.Keys(periods)) {
		if c.principal.CoversGroup(name) {
			list.Groups = append(list.Groups, client.Group{
				Name: name, CameraCount: cameraCounts[name], FormerCameraCount: formerCounts[name], RetentionSeconds: int64(periods[name] / time.Second),
				Upload: describeUploadConfiguration(s.Upload.GetGroupSettings(name), s.Upload.GetGroupPolicy(name)),
			})
		}
	}
	return list, nil
}
