package api

import (
	"archive/zip"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"reflect"
	"regexp"
	"sync"
	"time"

	"example.com/fieldcam/client"
	"example.com/fieldcam/client/apierror"
	"example.com/fieldcam/internal/media"
)

const (
	readAgentLogAction    = "agent.log"
	readAgentReportAction = "agent.report"

	maxLogLines = 1_000_000
	// maxReportFetches limits the agents that one request reads from at a time, and the reports that wait for its client.
	maxReportFetches = 64
	// reportTimeout ends the fetch from an agent that sends its answer slowly.
	reportTimeout = 40 * time.Second
)

// unsafeNamePattern matches what some file system refuses in a name.
var unsafeNamePattern = regexp.MustCompile(`[^\pL\pN_-]+`)

func (s *Server) fetchAgentLog(c *call) (client.AgentLog, error) {
	lineCount := c.query.readInteger("lines", maxLogLines)
	camera, err := c.findPathCamera()
	if err != nil {
		return client.AgentLog{}, err
	}
	agents, err := c.describeNamedAgents([]media.CameraID{camera.ID})
	if err == nil {
		err = agents[0].checkReachable(s.getClusterTime())
	}
	if err != nil {
		return client.AgentLog{}, err
	}
	ctx, cancel := context.WithTimeoutCause(c.ctx, reportTimeout, errSlowAgent)
	defer cancel()
	text, err := s.Management.FetchLog(ctx, camera.ID, int(lineCount))
	if err == nil {
		c.auditAccess(readAgentLogAction, camera, "")
	}
	return client.AgentLog{Text: text}, err
}

var errSlowAgent = apierror.Errorf(apierror.Conflict, "the agent's answer did not arrive within %v; its links are too slow for it", reportTimeout)

// supportReport is what one agent has answered before err.
type supportReport struct {
	agent  *selectedAgent
	report []byte
	log    string
	err    error
}

func (s *Server) serveSupportReports() endpoint {
	result := serveStream("application/zip", s.writeSupportReports)
	result.requestType = reflect.TypeFor[client.AgentSelection]()
	return result
}

func (s *Server) writeSupportReports(c *call) error {
	var selection client.AgentSelection
	if err := decodeBody(c.body, &selection); err != nil {
		return err
	}
	agents, err := c.selectAgents(selection)
	if err != nil {
		return err
	} else if len(agents) == 0 {
		return apierror.Errorf(apierror.NotFound, "no camera in your groups matches the filter")
	}
	now := s.getClusterTime().Time()
	c.setFileName(fmt.Sprintf("fieldcam-support-%s.zip", now.UTC().Format(fileTimeLayout)))
	c.response.WriteHeader(http.StatusOK)
	if err := http.NewResponseController(c.response).Flush(); err != nil {
		return err
	}
	archive := &reportArchive{Writer: zip.NewWriter(streamWriter{c}), createdAt: now}
	ctx, cancel := context.WithCancel(c.ctx)
	defer cancel()
	for report := range s.fetchSupportReports(ctx, agents) {
		if archive.err != nil {
			cancel()
			continue
		}
		if report.report != nil {
			c.auditAccess(readAgentReportAction, report.agent.Camera, "")
		}
		if archive.addReport(report); archive.err == nil { // A proxy ends a response that is silent for a minute.
			archive.err = errors.Join(archive.Flush(), http.NewResponseController(c.response).Flush())
		}
	}
	archive.addFile("summary.txt", archive.summary.Bytes())
	return errors.Join(archive.err, archive.Close())
}

// fetchSupportReports sends a report for each of agents, as they arrive, and then closes the channel.
func (s *Server) fetchSupportReports(ctx context.Context, agents []selectedAgent) <-chan supportReport {
	queue, reports := make(chan *selectedAgent, len(agents)), make(chan supportReport)
	for index := range agents {
		queue <- &agents[index]
	}
	close(queue)
	var fetchers sync.WaitGroup
	for range min(len(agents), maxReportFetches) {
		fetchers.Go(func() {
			for agent := range queue {
				reports <- s.fetchSupportReport(ctx, agent)
			}
		})
	}
	go func() { // The caller waits for it.
		fetchers.Wait()
		close(reports)
	}()
	return reports
}

func (s *Server) fetchSupportReport(ctx context.Context, agent *selectedAgent) supportReport {
	ctx, cancel := context.WithTimeoutCause(ctx, reportTimeout, errSlowAgent)
	defer cancel()
	result := supportReport{agent: agent, err: agent.checkReachable(s.getClusterTime())}
	if result.err == nil {
		result.report, result.err = s.Management.FetchReport(ctx, agent.ID)
	}
	if result.err == nil {
		result.log, result.err = s.Management.FetchLog(ctx, agent.ID, 0)
	}
	return result
}

// reportArchive writes nothing after its first error.
type reportArchive struct {
	*zip.Writer
	createdAt time.Time
	summary   bytes.Buffer
	err       error
}

func (a *reportArchive) addFile(name string, content []byte) {
	if a.err != nil {
		return
	}
	file, err := a.CreateHeader(&zip.FileHeader{Name: name, Method: zip.Deflate, Modified: a.createdAt})
	if a.err = err; err == nil {
		_, a.err = file.Write(content)
	}
}

func (a *reportArchive) addReport(result supportReport) {
	directory := fmt.Sprintf("%d-%s", result.agent.ID, unsafeNamePattern.ReplaceAllString(result.agent.Name, "_"))
	description := result.agent.Description
	description.Position, description.Gateway, description.Caller = nil, nil, nil // The archive may leave the agency.
	text, _ := json.MarshalIndent(description, "", "  ")                          // The camera list encodes the same.
	a.addFile(directory+"/camera.json", append(text, '\n'))
	if result.report != nil {
		a.addFile(directory+"/report.json", result.report)
	}
	if result.err == nil {
		a.addFile(directory+"/agent.log", []byte(result.log))
		fmt.Fprintf(&a.summary, "%s: complete\n", directory)
	} else {
		a.addFile(directory+"/error.txt", []byte(result.err.Error()+"\n"))
		fmt.Fprintf(&a.summary, "%s: %v\n", directory, result.err)
	}
}
