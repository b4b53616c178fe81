package api

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"example.com/fieldcam/client"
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
	usage, err := s.Modems.ListUsage(month)
	list.Modems = []client.ModemUsage{}
	for _, camera := range s.Fleet.ListCameras() {
		if !c.principal.CoversGroup(camera.Group) || !matchesSearch(search, camera.Name, camera.Group) {
			continue
		}
		for name, counts := range usage[camera.ID] {
			list.TotalBytes += int64(counts.Sent + counts.Received)
			list.Modems = append(list.Modems, client.ModemUsage{
				Camera:     camera.ID,
				CameraName: camera.Name,
				Group:      camera.Group,
				Modem:      name,
				ModemMonth: describeMonth(month, counts),
			})
		}
	}
	slices.SortFunc(list.Modems, func(a, b client.ModemUsage) int {
		byTraffic := cmp.Compare(b.SentBytes+b.ReceivedBytes, a.SentBytes+a.ReceivedBytes)
		return cmp.Or(byTraffic, cmp.Compare(a.Camera, b.Camera), cmp.Compare(a.Modem, b.Modem))
	})
	list.TotalCount = len(list.Modems)
	list.Modems = selectPage(list.Modems, offset, limit)
	return list, err
}
