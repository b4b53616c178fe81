// Package demo runs a local cluster with six emulated cameras that send a real H.264 clip, and a gateway that pulls a seventh.
//
// Run owns the emulator's goroutines and the cluster's processes, and ends all of them.
package demo

import (
	"context"
	_ "embed"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/fieldcam/client"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/sim/emulator"
	"example.com/fieldcam/internal/sim/localcluster"
	"example.com/fieldcam/internal/sim/plan"
	"example.com/fieldcam/internal/sim/scenario"
)

//go:embed scenario.json
var scenarioJSON []byte

const (
	nodeCount       = 3
	firstUnitNumber = 211
	signInLifetime  = 24 * time.Hour
	// retentionPeriod limits the disk space of a demo that is left running to about 3 GB.
	retentionPeriod = time.Hour
	restartDelay    = 15 * time.Second
)

// Options configures Run.
type Options struct {
	// Directory receives the temporary data. It defaults to the system's temporary directory.
	Directory string
	Output    io.Writer
}

// Run runs the demo until ctx ends, and then removes its data.
func Run(ctx context.Context, options Options) (err error) {
	fmt.Fprintf(options.Output, "Starting %d nodes...\n", nodeCount)
	// A node is restarted only after its exit has been received, so the channel never fills.
	exits := make(chan localcluster.Exit, nodeCount)
	cluster, err := localcluster.Start(ctx, localcluster.Options{
		Directory: options.Directory, NodeCount: nodeCount, PlainHTTP: true,
		OnExit: func(exit localcluster.Exit) { exits <- exit },
	})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, cluster.Close()) }()
	cameras, _, err := AddCameras(ctx, cluster)
	if err != nil {
		return err
	}
	gateway, err := cluster.AddGateway(ctx, "gateway1")
	if err != nil {
		return err
	}
	defer gateway.Kill()
	street, err := StartRTSPCamera(cluster.DrawAddress(), nil)
	if err != nil {
		return err
	}
	defer street.Close()
	if err := errors.Join(addStreetCamera(ctx, cluster, street), gateway.Start(ctx)); err != nil {
		return err
	}
	signInURL, err := createWallURL(ctx, cluster)
	if err != nil {
		return err
	}
	printInstructions(options.Output, cluster, gateway, signInURL)
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return restartGateway(ctx, options.Output, gateway) })
	group.Go(func() error { return cameras.Run(ctx, media.Now()) })
	group.Go(func() error { return restartNodes(ctx, options.Output, cluster, cameras, exits) })
	return group.Wait()
}

// AddCameras registers the demo's cameras, and returns them with the emulator that runs them.
func AddCameras(ctx context.Context, cluster *localcluster.Cluster) (*emulator.Emulator, []*emulator.Device, error) {
	return Fleet{NamePrefix: "Unit", Scenario: scenarioJSON, MainVideo: mainStream, LowVideo: lowStream}.AddCameras(ctx, cluster)
}

// Fleet describes emulated cameras that repeat a clip over the links of a scenario.
type Fleet struct {
	NamePrefix string
	Scenario   []byte
	// MainVideo, at 30 fps, and LowVideo, at 15 fps, are Annex B streams with access unit delimiters and 2 s GOPs.
	MainVideo, LowVideo []byte
}

// AddCameras registers the cameras of f, and returns them with the emulator that runs them.
func (f Fleet) AddCameras(ctx context.Context, cluster *localcluster.Cluster) (*emulator.Emulator, []*emulator.Device, error) {
	spec, err := scenario.Parse(f.Scenario)
	if err != nil {
		return nil, nil, err
	}
	plans, group := plan.Build(spec).Cameras, spec.Cameras[0].Group
	registrations := make([]client.NewCamera, len(plans))
	for index := range plans {
		registrations[index] = client.NewCamera{Name: fmt.Sprintf("%s %d", f.NamePrefix, firstUnitNumber+index), Group: group}
	}
	keys, err := cluster.Client().AddCameras(ctx, registrations...)
	if err != nil {
		return nil, nil, err
	}
	var config emulator.Config
	for _, node := range cluster.Nodes() {
		config.Nodes = append(config.Nodes, node.IngestAddress)
	}
	clip, err := splitClip(f.MainVideo, f.LowVideo)
	if err != nil {
		return nil, nil, err
	}
	cameras := emulator.New(config)
	devices := make([]*emulator.Device, len(keys))
	for index, key := range keys {
		devices[index] = cameras.AddDevice(emulator.DeviceConfig{
			StreamKey:    key.StreamKey,
			Plan:         plans[index],
			Source:       newClipSource(clip, index),
			SpeechOutput: silentLoudspeaker{},
		})
	}
	return cameras, devices, cluster.Client().SetRetention(ctx, group, retentionPeriod, client.ConfirmDeletion)
}

// createWallURL returns a link that signs the user in and shows every camera on the wall.
func createWallURL(ctx context.Context, cluster *localcluster.Cluster) (string, error) {
	list, err := cluster.Client().ListCameras(ctx, client.CameraFilter{Sort: "id"})
	if err != nil {
		return "", err
	}
	var ids []string
	for _, camera := range list.Cameras {
		ids = append(ids, fmt.Sprint(camera.ID))
	}
	signInURL, err := cluster.Client().CreateSignInURL(ctx, cluster.Nodes()[0].BaseURL, signInLifetime)
	return strings.Replace(signInURL, "#", "?cameras="+strings.Join(ids, ",")+"#", 1), err
}

func printInstructions(output io.Writer, cluster *localcluster.Cluster, gateway *localcluster.Gateway, signInURL string) {
	for index, node := range cluster.Nodes() {
		fmt.Fprintf(output, "  %s  pid %-7d  %s  log %s\n", node.Name, cluster.PID(index), node.BaseURL, node.LogFile)
	}
	fmt.Fprintf(output, "  %s  pid %-7d  %s  log %s\n", gateway.Name, gateway.PID(), "http://"+gateway.Settings.HTTPSListen, gateway.LogFile)
	connection := cluster.ClientConfig()
	fmt.Fprintf(output, `
Six cameras are sending, with sound, over emulated modems. The last drives through weak coverage.
The gateway pulls a fixed camera over RTSP, and takes pushes and callers' links.
This link signs you in:

  %s

Kill any node (kill -9 %d) and the video goes on. The node returns after %v.
To try commands such as "fieldcam status" in another terminal:

  export FIELDCAM_SERVER=%s FIELDCAM_TOKEN=%s
  fieldcam camera add "Drone" --push    # prints URLs for ffmpeg or OBS

Press Ctrl-C to stop the demo and delete its data.
`, signInURL, cluster.PID(0), restartDelay, strings.Join(connection.Addresses, ","), connection.Token)
}

// restartNodes does the work of a service manager and a load balancer until ctx ends.
func restartNodes(ctx context.Context, output io.Writer, cluster *localcluster.Cluster, cameras *emulator.Emulator, exits <-chan localcluster.Exit) error {
	due := make(chan int, nodeCount)
	for {
		select {
		case exit := <-exits:
			fmt.Fprintf(output, "%s ended (%s); restarting it in %v.\n", cluster.Nodes()[exit.Index].Name, exit.Status, restartDelay)
			cameras.SetNodeAvailable(exit.Index, false)
			time.AfterFunc(restartDelay, func() { due <- exit.Index })
		case index := <-due:
			if err := cluster.Restart(index, localcluster.DiskKeep); err != nil {
				return err
			}
			cameras.SetNodeAvailable(index, true)
			fmt.Fprintf(output, "%s is back with pid %d.\n", cluster.Nodes()[index].Name, cluster.PID(index))
		case <-ctx.Done():
			return nil
		}
	}
}
