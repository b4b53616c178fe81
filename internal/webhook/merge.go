package webhook

import (
	"example.com/fieldcam/internal/cluster/control"
)

// MergeEndpoints is the control.MergeFunc of webhooks. A rotation revokes a secret, so the latest one applies. Any other change could send
// events to a receiver that has lost the right to them, so it removes the webhook.
func MergeEndpoints(current, other control.Entry, context control.MergeContext) ([]byte, []string, error) {
	isSameReceiver := false
	value, _, err := schema.NewMergeFunc(func(m *control.Merge[endpoint]) {
		isSameReceiver = m.Current != nil && m.Other != nil &&
			m.Current.ID == m.Other.ID && m.Current.URL == m.Other.URL && m.Current.CACertificate == m.Other.CACertificate
		if isSameReceiver && !m.IsQuarantined && m.Other.RotatedAt > m.Current.RotatedAt {
			m.Current = m.Other
		}
	})(current, other, context)
	if err != nil || isSameReceiver {
		return value, nil, err
	}
	return control.MergeGrants(KeyPrefix, "Webhook %q")(current, other, context)
}
