package directory

import (
	"cmp"
	"math"
	"slices"
	"strings"
	"unicode"

	"example.com/fieldcam/client"
	"example.com/fieldcam/internal/fleet"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/textmatch"
)

// normalizeText removes case, accents and punctuation, so that "unit214" finds "Unit-214".
func normalizeText(text string) string {
	return strings.Map(func(character rune) rune {
		if unicode.IsLetter(character) || unicode.IsNumber(character) {
			return character
		}
		return -1
	}, textmatch.Fold(text))
}

// buildSearchKey returns a camera's name and external ID under normalizeText. No word of a search has the space between them.
func buildSearchKey(camera *fleet.Camera) string {
	return strings.TrimSpace(normalizeText(camera.Name) + " " + normalizeText(camera.ExternalID))
}

// listNumbers returns the runs of digits in text, without leading zeros.
func listNumbers(text string) []string {
	numbers := strings.FieldsFunc(text, func(character rune) bool { return character < '0' || character > '9' })
	for position, number := range numbers {
		numbers[position] = strings.TrimLeft(number, "0")
	}
	return numbers
}

// hasWholeNumbers reports whether name has each of numbers whole, as "Unit 214" has 214 and "Engine 1214" does not.
func hasWholeNumbers(name string, numbers []string) bool {
	whole := listNumbers(name)
	return !slices.ContainsFunc(numbers, func(number string) bool { return !slices.Contains(whole, number) })
}

// searchRows returns one page of search.
func (s *rowSet) searchRows(search client.CameraSearch, filter groupFilter) client.CameraPage {
	matches := s.listMatches(search, filter)
	end := min(search.Offset+search.Limit, len(matches))
	if origin := s.rows[search.Near]; origin != nil && origin.PositionTime != 0 && filter.allows(origin.group) {
		matches = slices.DeleteFunc(slices.Clone(matches), func(match *row) bool { return match.PositionTime == 0 })
		end = min(end, len(matches))
		moveNearestFirst(matches, origin.Position, end)
	} else if numbers := listNumbers(search.Words); len(numbers) > 0 {
		matches = moveWholeNumbersFirst(matches, numbers, end)
	}
	page := client.CameraPage{Search: search, IDs: []media.CameraID{}, MatchCount: len(matches)}
	for _, match := range matches[min(search.Offset, end):end] {
		page.IDs = append(page.IDs, match.camera.ID)
	}
	for _, candidate := range s.groups {
		if filter.allows(candidate) {
			page.TotalCount += candidate.cameraCount - candidate.totals.CountByState[endedState]
		}
	}
	return page
}

// listMatches returns rows in the order of their names. The caller must not modify the slice.
func (s *rowSet) listMatches(search client.CameraSearch, filter groupFilter) (matches []*row) {
	var words []string
	for word := range strings.FieldsSeq(search.Words) {
		if word = normalizeText(word); word != "" {
			words = append(words, word)
		}
	}
	if len(words) == 0 && filter == nil && search.Group == "" && search.State == "" && search.MinBacklogBytes == 0 {
		return s.current
	}
	state, onlyGroup := findStateIndex(search.State), s.groups[search.Group]
	for _, candidate := range s.sorted {
		if search.Group != "" && candidate.group != onlyGroup || search.State != "" && int(candidate.state) != state ||
			candidate.BacklogBytes < search.MinBacklogBytes || !filter.allows(candidate.group) ||
			search.State == "" && len(words) == 0 && candidate.camera.IsEndedCall() {
			continue
		}
		if !slices.ContainsFunc(words, candidate.lacksWord) {
			matches = append(matches, candidate)
		}
	}
	return matches
}

func (r *row) lacksWord(word string) bool {
	return !strings.Contains(r.searchKey, word) && !strings.Contains(r.group.searchKey, word)
}

// moveWholeNumbersFirst returns rows in a new slice whose first count rows are in their final order.
func moveWholeNumbersFirst(rows []*row, numbers []string, count int) []*row {
	var first, others []*row
	for _, candidate := range rows {
		if len(first) < count && hasWholeNumbers(candidate.camera.Name, numbers) {
			first = append(first, candidate)
		} else {
			others = append(others, candidate)
		}
	}
	return append(first, others...)
}

// moveNearestFirst puts the count rows that are nearest to origin first, in order. It leaves the others undefined.
func moveNearestFirst(rows []*row, origin media.Position, count int) {
	type candidate struct {
		row    *row
		meters float64
	}
	var nearest []candidate
	limit := math.Inf(1)
	keepNearest := func() {
		slices.SortStableFunc(nearest, func(a, b candidate) int { return cmp.Compare(a.meters, b.meters) })
		if nearest = nearest[:min(count, len(nearest))]; count > 0 && len(nearest) == count {
			limit = nearest[count-1].meters
		}
	}
	for _, other := range rows {
		// The difference in latitude is a lower bound that needs no trigonometry.
		if math.Abs(other.Position.Latitude-origin.Latitude)*media.MetersPerDegree > limit {
			continue
		}
		if meters := origin.DistanceTo(other.Position); meters < limit {
			if nearest = append(nearest, candidate{other, meters}); len(nearest) > 2*count {
				keepNearest()
			}
		}
	}
	keepNearest()
	for position, kept := range nearest {
		rows[position] = kept.row
	}
}

// listLargestBacklogs returns at most count rows of filter with a backlog, the largest first.
func (s *rowSet) listLargestBacklogs(filter groupFilter, count int) []*row {
	largest := make([]*row, 0, count+1)
	for _, candidate := range s.sorted {
		if candidate.BacklogBytes == 0 || len(largest) == count && candidate.BacklogBytes <= largest[count-1].BacklogBytes || !filter.allows(candidate.group) {
			continue
		}
		position, _ := slices.BinarySearchFunc(largest, candidate.BacklogBytes-1,
			func(other *row, size int64) int { return cmp.Compare(size, other.BacklogBytes) })
		largest = slices.Insert(largest, position, candidate)[:min(len(largest)+1, count)]
	}
	return largest
}
