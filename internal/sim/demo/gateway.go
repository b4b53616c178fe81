package demo

import (
	"context"
	"fmt"
	"io"

	"example.com/fieldcam/client"
	"example.com/fieldcam/internal/sim/localcluster"
	"example.com/fieldcam/internal/wait"
)

// streetCameraDelay is generous for a camera on the same host.
const streetCameraDelay = "300ms"

// addStreetCamera registers a fixed camera that the gateway pulls. It joins the group, and so the retention, of the other cameras.
func addStreetCamera(ctx context.Context, cluster *localcluster.Cluster, street *RTSPCamera) error {
	list, err := cluster.Client().ListCameras(ctx, client.CameraFilter{Limit: 1})
	if err != nil {
		return err
	}
	_, err = cluster.Client().AddGatewayCamera(ctx, client.NewGatewayCamera{
		NewCamera: client.NewCamera{Name: "Main Street", Group: list.Cameras[0].Group}, URL: street.URL, SourceDelay: streetCameraDelay,
		Position: &client.Position{Latitude: centerLatitude, Longitude: centerLongitude},
	})
	return err
}

// restartGateway does the work of a service manager until ctx ends, and then kills the gateway.
func restartGateway(ctx context.Context, output io.Writer, gateway *localcluster.Gateway) error {
	defer gateway.Kill()
	defer context.AfterFunc(ctx, gateway.Kill)()
	for ctx.Err() == nil {
		if gateway.Wait(); ctx.Err() != nil {
			break
		}
		fmt.Fprintf(output, "The gateway ended; restarting it in %v.\n", restartDelay)
		if wait.Sleep(ctx, restartDelay) == nil {
			if err := gateway.Start(ctx); err != nil && ctx.Err() == nil {
				return err
			}
		}
	}
	return nil
}
