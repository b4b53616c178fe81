package registry

import (
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/cluster/control"
)

func TestMergeAddsEnrolsAndRevokesAGatewayButRevivesNone(t *testing.T) {
	added, enrolled, replaced := &Gateway{ID: 1}, &Gateway{ID: 1, CredentialDigest: []byte{1}}, &Gateway{ID: 2}
	encodeGateway := func(gateway *Gateway) control.Entry {
		if gateway == nil {
			return control.Entry{Key: schema.Key("north")}
		}
		return control.Entry{Key: schema.Key("north"), Value: schema.PutOp("north", *gateway).Value, Revision: 1}
	}
	changed, quarantined := control.MergeContext{IsChanged: true}, control.MergeContext{IsChanged: true, IsQuarantined: true}
	for name, test := range map[string]struct {
		current, other, expected *Gateway
		context                  control.MergeContext
	}{
		"added":                 {nil, added, added, changed},
		"enrolled":              {added, enrolled, enrolled, changed},
		"older copy":            {enrolled, added, enrolled, changed},
		"revoked":               {enrolled, nil, nil, changed},
		"unknown to the other":  {enrolled, nil, enrolled, control.MergeContext{}},
		"revoked here":          {nil, enrolled, nil, control.MergeContext{IsChanged: true, WasDeleted: true}},
		"replaced":              {enrolled, replaced, nil, changed},
		"added in quarantine":   {nil, added, nil, quarantined},
		"revoked in quarantine": {enrolled, nil, nil, quarantined},
	} {
		value, _, err := MergeGateways(encodeGateway(test.current), encodeGateway(test.other), test.context)
		require.NoError(t, err, name)
		require.Equal(t, encodeGateway(test.expected).Value, value, name)
	}
}
