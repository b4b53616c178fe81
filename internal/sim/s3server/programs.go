package s3server

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
)

// Program is the name of a server's executable.
type Program string

// The values of Program.
const (
	VersityGW Program = "versitygw"
	SeaweedFS Program = "weed"
	Garage    Program = "garage"
)

var setups = map[Program]struct {
	installCommand  string
	configureServer func(*Server) (arguments []string, err error)
	createBucket    func(*Server, context.Context) error
}{
	VersityGW: {"go install github.com/versity/versitygw/cmd/versitygw@v1.12.0", (*Server).configureVersityGW, (*Server).createBucket},
	SeaweedFS: {"micromamba install -c conda-forge seaweedfs", (*Server).configureSeaweedFS, (*Server).createBucket},
	Garage:    {"micromamba install -c conda-forge garage", (*Server).configureGarage, (*Server).createGarageBucket},
}

func (s *Server) configureVersityGW() ([]string, error) {
	for _, name := range []string{"data", "metadata"} {
		if err := os.Mkdir(filepath.Join(s.directory, name), 0o700); err != nil {
			return nil, err
		}
	}
	// Not every file system has the extended attributes that the server uses without --sidecar.
	directory, err := filepath.Abs(s.directory)
	return []string{"--port", s.address.String(), "--access", s.Options.AccessKeyID, "--secret", s.Options.SecretAccessKey,
		"--keep-alive", "--quiet", "posix", "--sidecar", filepath.Join(directory, "metadata"), filepath.Join(directory, "data")}, err
}

func (s *Server) configureSeaweedFS() ([]string, error) {
	host := s.address.Addr().String()
	arguments := []string{"-logtostderr", "server", "-dir=.", "-ip=" + host, "-ip.bind=" + host, "-master.telemetry=false",
		"-master.peers=none", "-master.volumeSizeLimitMB=1024", "-volume.max=64", "-volume.minFreeSpace=0",
		"-filer.localSocket=filer.sock", "-s3", "-s3.config=s3.json", "-s3.localSocket=s3.sock", "-s3.port.iceberg=0",
		fmt.Sprint("-s3.port=", s.address.Port())}
	for _, flag := range []string{"master.port", "master.port.grpc", "volume.port", "volume.port.grpc", "filer.port",
		"filer.port.grpc", "s3.port.grpc"} {
		arguments = append(arguments, fmt.Sprintf("-%s=%d", flag, s.drawAddress().Port()))
	}
	return arguments, os.WriteFile(filepath.Join(s.directory, "s3.json"), fmt.Appendf(nil,
		`{"identities": [{"name": "fieldcam", "actions": ["Admin", "Read", "Write", "List"],
		"credentials": [{"accessKey": %q, "secretKey": %q}]}]}`, s.Options.AccessKeyID, s.Options.SecretAccessKey), 0o600)
}

func (s *Server) configureGarage() ([]string, error) {
	return []string{"--config", "garage.toml", "server"}, os.WriteFile(filepath.Join(s.directory, "garage.toml"), fmt.Appendf(nil, `
		metadata_dir = "metadata"
		data_dir = "data"
		db_engine = "sqlite"
		replication_factor = 1
		rpc_bind_addr = "%s"
		rpc_public_addr = "%[1]s"
		rpc_secret = %q
		[s3_api]
		s3_region = %q
		api_bind_addr = "%s"
		`, s.drawAddress(), generateHex(32), s.Options.Region, s.address), 0o600)
}

func (s *Server) dialServer(ctx context.Context) error {
	connection, err := new(net.Dialer).DialContext(ctx, "tcp", s.address.String())
	if err != nil {
		return err
	}
	return connection.Close()
}

func (s *Server) createBucket(ctx context.Context) error {
	client, err := minio.New(s.address.String(), &minio.Options{Region: s.Options.Region, MaxRetries: 1,
		Creds:     credentials.NewStaticV4(s.Options.AccessKeyID, s.Options.SecretAccessKey, ""),
		Transport: &http.Transport{DisableKeepAlives: true}})
	if err != nil {
		return err
	}
	return client.MakeBucket(ctx, s.Options.Bucket, minio.MakeBucketOptions{})
}

func (s *Server) createGarageBucket(ctx context.Context) error {
	output, err := s.newCommand(ctx, "--config", "garage.toml", "node", "id", "--quiet").Output()
	if err != nil {
		return fmt.Errorf("garage node id: %w", err)
	}
	nodeID, _, _ := strings.Cut(string(output), "@")
	for _, line := range []string{
		"layout assign --zone local --capacity 100G " + nodeID,
		"layout apply --version 1",
		"key import --yes " + s.Options.AccessKeyID + " " + s.Options.SecretAccessKey,
		"bucket create " + s.Options.Bucket,
		"bucket allow --read --write --owner --key " + s.Options.AccessKeyID + " " + s.Options.Bucket,
	} {
		if output, err := s.newCommand(ctx, strings.Fields("--config garage.toml "+line)...).CombinedOutput(); err != nil {
			return fmt.Errorf("garage %s: %w\n%s", line, err, output)
		}
	}
	return nil
}
