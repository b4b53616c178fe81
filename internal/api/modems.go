package api

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"example.com/fieldcam/client"
	"example.com/fieldcam/internal/fleet"
	"example.com/fieldcam/internal/modemhistory"
	"example.com/fieldcam/internal/textmatch"
)

func (s *Server) readModemHistory(c *call) (client.CameraModems, error) {
	camera, err := c.findPathCamera()
	if err != nil {
		return client.CameraModems{}, err
	}
	history, err := s.Modems.ReadCamera(c.ctx, camera.ID)
	names := slices.Collect(maps.Keys(history.Minutes))
	monthsByName := map[string][]client.ModemMonth{}
	for _, month := range slices.Sorted(maps.Keys(history.Usage)) {
		for name, counts := range history.Usage[month] {
			names = append(names, name)
			monthsByName[name] = append(monthsByName[name], describeMonth(month, counts))
		}
	}
	slices.Sort(names)
	modems := convertSlice(slices.Compact(names), func(name string) client.ModemHistory {
		return client.ModemHistory{
			Name:   name,
			Months: append([]client.ModemMonth{}, monthsByName[name]...),
			Minutes: convertSlice(history.Minutes[name],
				func(minute modemhistory.Minute) client.ModemMinute { return client.ModemMinute(minute) }),
		}
	})
	return client.CameraModems{Modems: modems, UnreachableNodes: s.listNodeNames(history.UnreachableNodes)}, err
}

func describeMonth(month modemhistory.Month, counts modemhistory.ByteCounts) client.ModemMonth {
	return client.ModemMonth{Month: month.String(), SentBytes: int64(counts.Sent), ReceivedBytes: int64(counts.Received)}
}

func (s *Server) listModemUsage(c *call) (list client.ModemUsageList, err error) {
	month := readParameter(&c.query, "month", "a month such as 2027-01", func(text string) (modemhistory.Month, bool) {
		start, err := time.Parse("2006-1", text)
		return modemhistory.NewMonth(start), err == nil
	})
	month = cmp.Or(month, modemhistory.NewMonth(s.getClusterTime().Time()))
	search := textmatch.Fold(c.query.readString("search"))
	offset, limit := c.query.readPage()
	if c.query.err != nil {
		return list, c.query.err
	}
	appendCounts, err := s.Modems.OpenMonth(c.ctx, month)
	if err != nil {
		return list, err
	}
	// Only the page is described, and the sort moves small elements, since a state has 300,000 modems.
	type rankedModem struct {
		byteCount uint64
		camera    *fleet.Camera
		position  int
	}
	var counts []modemhistory.ModemCounts
	var ranked []rankedModem
	for _, camera := range s.Fleet.ListCameras() {
		if !c.principal.CoversGroup(camera.Group) || !matchesSearch(search, camera.Name, camera.Group) {
			continue
		}
		counts = appendCounts(counts, camera.ID)
		for _, modem := range counts[len(ranked):] {
			byteCount := modem.ByteCounts.Sent + modem.ByteCounts.Received
			list.TotalBytes, ranked = list.TotalBytes+int64(byteCount), append(ranked, rankedModem{byteCount, camera, len(ranked)})
		}
	}
	slices.SortFunc(ranked, func(a, b rankedModem) int {
		if a.byteCount != b.byteCount {
			return cmp.Compare(b.byteCount, a.byteCount)
		}
		return cmp.Or(cmp.Compare(a.camera.ID, b.camera.ID), cmp.Compare(counts[a.position].Name, counts[b.position].Name))
	})
	list.TotalCount = len(ranked)
	list.Modems = convertSlice(selectPage(ranked, offset, limit), func(modem rankedModem) client.ModemUsage {
		return client.ModemUsage{
			Camera: modem.camera.ID, CameraName: modem.camera.Name, Group: modem.camera.Group,
			Modem: counts[modem.position].Name, ModemMonth: describeMonth(month, counts[modem.position].ByteCounts),
		}
	})
	return list, nil
}
