package management

import (
	"bytes"
	"context"
	"encoding/json"
	"io"
	"strconv"
	"strings"
	"unicode"

	"github.com/klauspost/compress/gzip"

	"example.com/fieldcam/client/apierror"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/wire"
)

// FetchLog returns the last lineCount lines of the agent's log, or with zero all that it keeps.
func (s *Service) FetchLog(ctx context.Context, camera media.CameraID, lineCount int) (string, error) {
	var argument []byte
	if lineCount > 0 {
		argument = []byte(strconv.Itoa(lineCount))
	}
	text, err := s.fetchCompressed(ctx, camera, wire.MethodReadLog, argument)
	// A device must not be able to send commands to the reader's terminal.
	return strings.Map(func(character rune) rune {
		if unicode.IsControl(character) && character != '\n' && character != '\t' {
			return unicode.ReplacementChar
		}
		return character
	}, string(text)), err
}

// FetchReport returns the agent's support report, which is a JSON object.
func (s *Service) FetchReport(ctx context.Context, camera media.CameraID) ([]byte, error) {
	report, err := s.fetchCompressed(ctx, camera, wire.MethodBuildReport, nil)
	if err == nil && !json.Valid(report) {
		return nil, apierror.Errorf(apierror.Conflict, "the agent's report is not JSON")
	}
	return report, err
}

func (s *Service) fetchCompressed(ctx context.Context, camera media.CameraID, method string, argument []byte) (data []byte, err error) {
	answer, err := s.Call(ctx, camera, method, argument)
	if err != nil {
		return nil, err
	}
	reader, err := gzip.NewReader(bytes.NewReader(answer))
	if err == nil {
		data, err = io.ReadAll(io.LimitReader(reader, wire.MaxAnswerSize+1))
	}
	if err != nil || len(data) > wire.MaxAnswerSize {
		return nil, apierror.Errorf(apierror.Conflict, "the agent's %s is damaged, or exceeds %d bytes", method, wire.MaxAnswerSize)
	}
	return data, nil
}
