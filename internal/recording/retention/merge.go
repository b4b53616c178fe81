package retention

import (
	"cmp"

	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/timetext"
)

// MergeHolds adds each hold that this history has not released. Only an earlier, promoted lineage releases one: any other may be a test.
var MergeHolds = HoldSchema.NewMergeFunc(func(m *control.Merge[Hold]) {
	switch {
	case m.Current == nil && !m.WasDeleted:
		m.Current = m.Other
	case m.Current == nil || m.Other != nil || !m.IsChanged:
	case m.IsEarlier && !m.IsQuarantined:
		m.Current = nil
	default:
		m.ListUnapplied("The hold %s of case %q was released.", m.Name, m.Current.CaseNumber)
	}
})

// MergeRules takes the longer period. No rule is the longest.
var MergeRules = RuleSchema.NewMergeFunc(func(m *control.Merge[Rule]) {
	switch {
	case !m.IsChanged:
	case m.Other == nil || m.Current != nil && m.Other.Period >= m.Current.Period:
		m.Current = m.Other
	default:
		m.ListUnapplied("Group %q had the shorter retention period of %s.", m.Name, timetext.FormatRetention(m.Other.Period))
	}
})

// MergeCutoffs takes the later time, since either history may have deleted the footage before it.
var MergeCutoffs = cutoffSchema.NewMergeFunc(func(m *control.Merge[media.Timestamp]) {
	if m.Current = cmp.Or(m.Current, m.Other); m.Other != nil {
		*m.Current = max(*m.Current, *m.Other)
	}
})
