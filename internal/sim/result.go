package sim

import (
	"bytes"
	"crypto/sha256"
	"encoding/gob"
	"encoding/json"
	"fmt"
	"os"
	"slices"

	"example.com/fieldcam/internal/sim/check"
	"example.com/fieldcam/internal/sim/plan"
	"example.com/fieldcam/internal/sim/report"
	"example.com/fieldcam/internal/sim/scenario"
)

const resultVersion = 3

// Result is what one load host has checked and measured.
type Result struct {
	Version int
	// RunDigest covers the scenario, its seed and scale, the cluster's size and the start time.
	RunDigest [sha256.Size]byte
	Share     plan.Share
	Totals    *check.Totals
}

// newResult returns a result with no Totals.
func newResult(spec *scenario.Scenario, options InstalledOptions) (*Result, error) {
	identity, err := json.Marshal([]any{spec, options.Start.UTC(), options.Share.Count})
	return &Result{Version: resultVersion, RunDigest: sha256.Sum256(identity), Share: options.Share}, err
}

// Encode returns the content of a result file.
func (r *Result) Encode() ([]byte, error) {
	var content bytes.Buffer
	err := gob.NewEncoder(&content).Encode(r)
	return content.Bytes(), err
}

func readResult(path string) (*Result, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	var result Result
	err = gob.NewDecoder(bytes.NewReader(content)).Decode(&result)
	if err != nil || result.Version != resultVersion || result.Totals == nil || result.Totals.Counts == nil {
		return nil, fmt.Errorf("%q is not the result, in version %d, of a finished run", path, resultVersion)
	}
	return &result, nil
}

// MergeResults returns the report of a run from the result files of all of its shares.
func MergeResults(paths []string) (*report.Report, error) {
	var results []*Result
	for _, path := range paths {
		result, err := readResult(path)
		if err != nil {
			return nil, err
		}
		switch {
		case len(results) > 0 && result.RunDigest != results[0].RunDigest:
			return nil, fmt.Errorf("%q and %q differ in scenario, seed, scale, start time, or number of nodes or shares", paths[0], path)
		case result.Share.Count != len(paths):
			return nil, fmt.Errorf("the run has %d shares, and %d result files are given", result.Share.Count, len(paths))
		case slices.ContainsFunc(results, func(other *Result) bool { return other.Share == result.Share }):
			return nil, fmt.Errorf("%q repeats share %d", path, result.Share.Index+1)
		}
		results = append(results, result)
	}
	slices.SortFunc(results, func(a, b *Result) int { return a.Share.Index - b.Share.Index })
	return mergeShares(results), nil
}

// mergeShares reports all shares, and beside them the valid ones alone.
func mergeShares(results []*Result) *report.Report {
	totals, validTotals := check.NewTotals(), check.NewTotals()
	simulator := &totals.Counts.Simulator
	simulator.InvalidShares = []int{}
	for _, result := range results {
		totals.Merge(result.Totals)
		number := result.Share.Index + 1
		if result.Totals.Counts.IsValid() {
			validTotals.Merge(result.Totals)
		} else {
			simulator.InvalidShares = append(simulator.InvalidShares, number)
		}
		own := result.Totals.Summarize()
		simulator.Shares = append(simulator.Shares, report.Share{
			Number: number, Cores: own.Simulator.Cores, LagMs: own.Simulator.LagMs, RefusedPorts: own.Simulator.RefusedPorts, OnTimeRatio: own.Live.OnTimeRatio,
		})
	}
	merged, valid := totals.Summarize(), validTotals.Summarize()
	merged.ValidShares = &report.ValidShares{Live: valid.Live, Failover: valid.Failover}
	return merged
}
