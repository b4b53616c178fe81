package directory

import (
	"example.com/fieldcam/client"
	"example.com/fieldcam/internal/fleet"
	"example.com/fieldcam/internal/ownership/record"
)

// describeGatewaySource returns nil for a camera with its own agent. owned may be nil.
func describeGatewaySource(source *fleet.Source, owned *record.Record) *client.GatewaySource {
	if source == nil {
		return nil
	}
	description := &client.GatewaySource{Kind: string(source.Kind), Position: source.Position}
	if source.Delay != 0 {
		description.SourceDelay = source.Delay.Duration().String()
	}
	if owned != nil {
		description.Holder = owned.GetDelegation().Holder.GatewayName
	}
	return description
}
