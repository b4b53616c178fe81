// Command testcluster runs a local cluster with the demo's cameras for the browser tests. Its
// arguments are the fieldcam binary, a temporary directory and the API's URL scheme. It answers each
// JSON request on standard input with one JSON line, and stops the cluster when standard input ends.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/fieldcam/internal/config"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/sim/demo"
	"example.com/fieldcam/internal/sim/emulator"
	"example.com/fieldcam/internal/sim/localcluster"
	"example.com/fieldcam/internal/sim/s3server"
	"example.com/fieldcam/test/agent/videoforms"
	"example.com/fieldcam/test/syntheticfootage"
)

const (
	requestTimeout = 2 * time.Minute
	siteCount      = 3
)

type request struct {
	Method string
	// Index names a node, a site or a camera. For writeFootage it is a number of minutes.
	Index int
}

type response struct {
	Result any    `json:"result"`
	Error  string `json:"error"`
}

type fixture struct {
	directory string
	cluster   *localcluster.Cluster
	archive   *s3server.Server
	cameras   *emulator.Emulator
	devices   []*emulator.Device
	emulators errgroup.Group

	ingestAddresses []string
	// nodesPerSite is 0 for three nodes with no failure domain.
	nodesPerSite int
}

func main() {
	if len(os.Args) != 4 {
		log.Fatal("usage: testcluster BINARY DIRECTORY http|https")
	}
	if err := runCluster(os.Args[1], os.Args[2], os.Args[3]); err != nil {
		log.Fatal(err)
	}
}

func runCluster(binary, directory, scheme string) (err error) {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	f := fixture{directory: directory}
	if os.Getenv("TEST_ARCHIVE") != "" {
		if f.archive, err = s3server.Start(ctx, s3server.VersityGW, directory); err != nil {
			return err
		}
		defer func() { err = errors.Join(err, f.archive.Close()) }()
	}
	f.nodesPerSite, _ = strconv.Atoi(os.Getenv("TEST_NODES_PER_SITE"))
	f.cluster, err = localcluster.Start(ctx, localcluster.Options{
		NodeCount:     siteCount * f.nodesPerSite,
		Binary:        binary,
		Directory:     directory,
		PlainHTTP:     scheme == "http",
		Partitionable: f.nodesPerSite == 0,
		Configure:     f.configureNode,
	})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, f.cluster.Close()) }()
	if f.cameras, f.devices, err = demo.AddCameras(ctx, f.cluster); err != nil {
		return err
	}
	f.emulators.Go(func() error { return f.cameras.Run(ctx, media.Now()) })
	err = f.serveRequests(ctx)
	cancel()
	return errors.Join(err, f.emulators.Wait())
}

// configureNode names the test's S3 server, uplink relay, tile server and geocoder, if it has started them.
func (f *fixture) configureNode(index int, node *config.Node) {
	f.ingestAddresses = append(f.ingestAddresses[:index], node.Ingest.Listen)
	if relays := strings.Fields(os.Getenv("TEST_INGEST_ADDRESSES")); index < len(relays) {
		node.Ingest.Advertise = relays[index]
	}
	if os.Getenv("TEST_WHEP") != "" {
		node.WHEP.Listen = net.JoinHostPort(netip.MustParseAddrPort(node.Ingest.Listen).Addr().String(), "8190")
	}
	if f.nodesPerSite > 0 {
		node.FailureDomain = fmt.Sprint("site", index/f.nodesPerSite)
	}
	if f.archive != nil {
		f.archive.ConfigureArchive(&node.Archive)
		node.Archive.ObjectDuration = 10 * time.Second
	}
	if server := os.Getenv("TEST_MAP_SERVER"); server != "" {
		node.Map = config.Map{TileURL: server + "/{z}/{x}/{y}.png", GeocoderURL: server + "/search"}
	}
}

func (f *fixture) serveRequests(ctx context.Context) error {
	for decoder := json.NewDecoder(os.Stdin); ; {
		var next request
		if err := decoder.Decode(&next); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		result, err := f.handleRequest(ctx, next)
		answer := response{Result: result}
		if err != nil {
			answer.Error = err.Error()
		}
		if err := json.NewEncoder(os.Stdout).Encode(answer); err != nil {
			return err
		}
	}
}

func (f *fixture) handleRequest(ctx context.Context, r request) (any, error) {
	if r.Method == "startFleet" { // The cameras outlast the request.
		return nil, f.startFleet(ctx)
	}
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	switch r.Method {
	case "getAccess":
		config := f.cluster.ClientConfig()
		return map[string]any{"addresses": config.Addresses, "token": config.Token, "ingestAddresses": f.ingestAddresses}, nil
	case "getConfigFile":
		return f.cluster.Nodes()[r.Index].ConfigFile, nil
	case "drawAddress":
		return f.cluster.DrawAddress(), nil
	case "startRTSPRelay":
		return startRTSPRelay()
	case "killNode":
		f.cameras.SetNodeAvailable(r.Index, false)
		return nil, f.cluster.Kill(r.Index)
	case "pauseNode":
		f.cameras.SetNodeAvailable(r.Index, false)
		return nil, f.cluster.Pause(r.Index)
	case "resumeNodes":
		for index := range f.cluster.Nodes() {
			if err := f.cluster.Resume(index); err != nil {
				return nil, err
			}
			f.cameras.SetNodeAvailable(index, true)
		}
		return nil, f.cluster.WaitUntilReady(ctx)
	case "partitionNode":
		return nil, f.cluster.Partition(r.Index)
	case "killSite":
		return nil, f.applyToSite(r.Index, f.cluster.Kill)
	case "restartSite":
		return nil, f.applyToSite(r.Index, func(index int) error { return f.cluster.Restart(index, localcluster.DiskKeep) })
	case "snapshotDisk":
		return nil, f.cluster.SnapshotDisks(r.Index)
	case "restartWithOldDisk":
		return nil, f.cluster.Restart(r.Index, localcluster.DiskOld)
	case "restartNode":
		return nil, f.cluster.Restart(r.Index, localcluster.DiskKeep)
	case "restoreNode":
		return nil, f.restoreNode(ctx, r.Index)
	case "cutLinks", "restoreLinks":
		f.devices[r.Index].SetLinksCut(r.Method == "cutLinks")
		return nil, nil
	case "writeFootage":
		return syntheticfootage.WriteFootage(ctx, f.cluster, r.Index)
	case "generateForms":
		return f.generateForms(ctx)
	default:
		return nil, fmt.Errorf("method %q is unknown", r.Method)
	}
}

// applyToSite calls apply for all nodes of a site at once.
func (f *fixture) applyToSite(site int, apply func(index int) error) error {
	var group errgroup.Group
	for offset := range f.nodesPerSite {
		group.Go(func() error { return apply(site*f.nodesPerSite + offset) })
	}
	return group.Wait()
}

// startFleet adds the cameras of fleet.json in the directory, which send its main.h264 and low.h264.
func (f *fixture) startFleet(ctx context.Context) (err error) {
	fleet := demo.Fleet{NamePrefix: "Fleet"}
	for name, content := range map[string]*[]byte{"fleet.json": &fleet.Scenario, "main.h264": &fleet.MainVideo, "low.h264": &fleet.LowVideo} {
		if *content, err = os.ReadFile(filepath.Join(f.directory, name)); err != nil {
			return err
		}
	}
	cameras, _, err := fleet.AddCameras(ctx, f.cluster)
	if err == nil {
		f.emulators.Go(func() error { return cameras.Run(ctx, media.Now()) })
	}
	return err
}

// generateForms returns the path of each H.264 form's clip, by name.
func (f *fixture) generateForms(ctx context.Context) (paths map[string]string, err error) {
	paths = map[string]string{}
	for _, form := range videoforms.H264Forms {
		if paths[form.Name], err = form.Generate(ctx, f.directory); err != nil {
			return nil, err
		}
	}
	return paths, nil
}

func (f *fixture) restoreNode(ctx context.Context, index int) error {
	err := errors.Join(f.cluster.Heal(index), f.cluster.Resume(index))
	if err == nil && f.cluster.PID(index) == 0 {
		err = f.cluster.Restart(index, localcluster.DiskKeep)
	}
	if err != nil {
		return err
	}
	defer f.cameras.SetNodeAvailable(index, true)
	return f.cluster.WaitUntilReady(ctx)
}
