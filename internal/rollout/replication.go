package rollout

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"slices"
	"time"

	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/cluster/rpc"
	"example.com/fieldcam/internal/release"
	"example.com/fieldcam/internal/wait"
)

const (
	filePath = "/releases/v1/files/"
	// A node sends one file at a time, at 105 Mbit/s, so the copies to 60 nodes take nothing from live video.
	transferChunkSize     = 256 << 10
	transferChunkInterval = 20 * time.Millisecond
	transferTimeout       = 2 * time.Minute
	// secondCopyTimeout leaves a request the time for another node if the first one hangs.
	secondCopyTimeout = 20 * time.Second
	minRetryDelay     = time.Second
	maxRetryDelay     = 30 * time.Second
	// unlistedFileAge exceeds the time from the first copy of a file to its row.
	unlistedFileAge = 5 * time.Minute
	// scrubInterval is how often a node verifies its files.
	scrubInterval = time.Hour
)

type copyRequest struct {
	Header []byte
	Source control.NodeID
}

var copyMethod = rpc.Method[copyRequest, struct{}]{Path: "/releases/v1/copy", MaxRequestBytes: 2 * release.MaxHeaderSize}

func (s *Service) handlePeerRequests() {
	s.config.Mesh.Mux().HandleFunc("GET "+filePath+"{name}", s.sendFile)
	copyMethod.Handle(s.config.Mesh.Mux(), func(ctx context.Context, request copyRequest) (struct{}, error) {
		header, err := release.ParseHeader(request.Header)
		if err == nil {
			err = s.fetchFile(ctx, header, request.Source, "?priority=true")
		}
		return struct{}{}, err
	})
}

func (s *Service) sendFile(w http.ResponseWriter, r *http.Request) {
	file, err := os.OpenInRoot(s.getLocalPath(""), r.PathValue("name"))
	if err != nil {
		http.Error(w, "this node has no such release file", http.StatusNotFound)
		return
	}
	defer file.Close()
	if !r.URL.Query().Has("priority") {
		if !s.isSending.CompareAndSwap(false, true) {
			http.Error(w, "this node is sending a release file to another one", http.StatusServiceUnavailable)
			return
		}
		defer s.isSending.Store(false)
	}
	for err == nil { // The receiver verifies the hash.
		if _, err = io.CopyN(w, file, transferChunkSize); err == nil {
			err = wait.Sleep(r.Context(), transferChunkInterval)
		}
	}
}

func (s *Service) fetchFile(ctx context.Context, header release.Header, source control.NodeID, query string) error {
	ctx, cancel := context.WithTimeout(ctx, transferTimeout)
	defer cancel()
	return s.config.Mesh.SendStream(ctx, source, http.MethodGet, filePath+formatLocalName(header.Encoded)+query, nil, func(body io.Reader) error {
		if _, err := io.CopyN(io.Discard, body, int64(len(header.Encoded))); err != nil {
			return err
		}
		return s.saveFile(header, body)
	})
}

// listPeers returns the other reachable nodes that may hold files, in a random order.
func (s *Service) listPeers() (peers []control.NodeInfo, hasPeers bool) {
	for _, node := range s.config.ListNodes() {
		if node.ID != s.config.Self && !node.VoterOnly {
			if hasPeers = true; s.config.Mesh.IsReachable(node.ID) {
				peers = append(peers, node)
			}
		}
	}
	rand.Shuffle(len(peers), func(i, j int) { peers[i], peers[j] = peers[j], peers[i] })
	return peers, hasPeers
}

func (s *Service) getOwnInfo() (own control.NodeInfo) {
	nodes := s.config.ListNodes()
	if index := slices.IndexFunc(nodes, func(node control.NodeInfo) bool { return node.ID == s.config.Self }); index >= 0 {
		own = nodes[index]
	}
	return own
}

// requestSecondCopy returns once another node has synced the file, in another failure domain if one can.
func (s *Service) requestSecondCopy(ctx context.Context, header release.Header) error {
	peers, hasPeers := s.listPeers()
	if !hasPeers {
		return nil
	}
	err, ownDomain := errors.New("no other node is reachable"), s.getOwnInfo().FailureDomain
	for _, isOwnDomain := range []bool{false, true} {
		for _, peer := range peers {
			if (peer.FailureDomain == ownDomain) != isOwnDomain {
				continue
			}
			attempt, cancel := context.WithTimeout(ctx, secondCopyTimeout)
			_, err = copyMethod.Send(attempt, rpc.BindNode(s.config.Mesh.SendRequest, peer.ID), copyRequest{Header: header.Encoded, Source: s.config.Self})
			if cancel(); err == nil {
				return nil
			}
		}
	}
	return err
}

// keepFiles makes this node's directory match the table of releases, until ctx ends.
func (s *Service) keepFiles(ctx context.Context) {
	var scrubbedAt time.Time
	var listed []string
	for retryDelay := minRetryDelay; ; {
		isScrubDue := time.Since(scrubbedAt) >= scrubInterval
		if isScrubDue {
			scrubbedAt = time.Now()
		}
		files, previous := s.listFiles(), listed
		var err error
		listed = nil
		for _, file := range files {
			listed = append(listed, formatLocalName(file.Header))
		}
		s.removeUnlistedFiles(listed, previous)
		for _, file := range files {
			err = errors.Join(err, s.ensureFile(ctx, file.parseHeader(), isScrubDue))
		}
		delay := scrubInterval
		if err == nil {
			retryDelay = minRetryDelay
		} else if delay, retryDelay = retryDelay, min(2*retryDelay, maxRetryDelay); delay < maxRetryDelay && retryDelay == maxRetryDelay {
			s.config.Logger.Warn("this node lacks a release, so its cameras cannot download it; add the release again if no node has it", "error", err)
		}
		select {
		case <-ctx.Done():
			return
		case <-s.releasesChanged:
		case <-time.After(delay):
		}
	}
}

func (s *Service) ensureFile(ctx context.Context, header release.Header, verifiesContent bool) error {
	path := s.getLocalPath(formatLocalName(header.Encoded))
	file, err := os.Open(path)
	if err == nil {
		if verifiesContent {
			err = header.Payload.Verify(io.NewSectionReader(file, int64(len(header.Encoded)), release.MaxFileSize))
		}
		if file.Close(); err == nil {
			return nil
		}
		s.config.Logger.Error("replacing a damaged release file", "path", path, "error", errors.Join(err, os.Remove(path)))
	}
	if s.getOwnInfo().VoterOnly {
		return nil
	}
	peers, _ := s.listPeers()
	for _, peer := range peers {
		if err = s.fetchFile(ctx, header, peer.ID, ""); err == nil {
			return nil
		}
	}
	return fmt.Errorf("fetch release %s for %s: %w", header.Version, header.Platform, err)
}

// removeUnlistedFiles spares a new file that previous lacks too, since its row may be about to be written.
func (s *Service) removeUnlistedFiles(listed, previous []string) {
	entries, _ := os.ReadDir(s.getLocalPath("")) // Most clusters have no such directory.
	for _, entry := range entries {
		info, err := entry.Info()
		if err == nil && !slices.Contains(listed, entry.Name()) && (slices.Contains(previous, entry.Name()) || time.Since(info.ModTime()) > unlistedFileAge) {
			if err := os.Remove(s.getLocalPath(entry.Name())); err != nil {
				s.config.Logger.Warn("cannot delete a release file", "error", err)
			}
		}
	}
}
