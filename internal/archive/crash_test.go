package archive

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
)

var seedCount = flag.Uint64("seeds", 4, "number of random histories")

func TestFaultAtAnyStepLosesNothing(t *testing.T) {
	t.Parallel()
	const archived = "capture, backup, upload 0, follow 1"
	// others runs during the pause of faulty, or after its crash.
	for name, test := range map[string]struct{ before, faulty, others, after string }{
		"upload races backfill":        {"capture, backup", "upload 0", "evict 1, capture, upload 1, evict 1", "evict 0"},
		"upload races adoption":        {"capture, backup", "upload 0", "compare 1, expire, delete-late 1, hold", "follow 1, evict 1"},
		"upload precedes a backup":     {"capture", "upload 0", "capture, upload 1, evict 1, backup", "evict 0"},
		"eviction of a lost object":    {archived + ", destroy", "evict 1", "capture, upload 0", "inspect 1, upload 1"},
		"eviction races deletion":      {archived, "evict 1", "expire, delete 0, hold", "evict 0"},
		"deletion races a hold":        {archived + ", evict 0, expire", "delete 0", "hold, evict 1", "compare 1, follow 1, evict 1"},
		"deletion of estimates":        {"capture, capture, " + archived + ", evict 0, freeze-listing, expire", "delete 0", "compare 1", ""},
		"comparison races deletion":    {"freeze-listing, " + archived + ", evict 0", "compare 1", "expire, delete 0, hold", "evict 1"},
		"comparison of wrong bucket":   {archived + ", evict 0, misconfigure 1", "compare 1", "", ""},
		"eviction of a damaged object": {archived + ", corrupt", "evict 1", "", "evict 1, inspect 1, upload 1"},
		"eviction to an unfit bucket":  {archived + ", add-lifecycle-rule 1", "evict 1", "", "destroy, destroy"},
		"eviction of a longer extent":  {"lag 0, " + archived, "evict 1", "", ""},
		"comparison races an intent":   {"freeze-listing, " + archived + ", expire", "compare 1", "delete-interrupted 0, follow 1", ""},
		"clone deletes":                {archived + ", clone, capture 0, upload 0, evict 0, expire 2", "delete 2", "", ""},
		"drill compares":               {archived + ", restore, expire 0, delete-late 0", "compare 2", "", ""},
		"drill deletes":                {archived + ", evict 0, restore, expire 2", "delete 2", "compare 3", ""},
		"drill evicts":                 {archived + ", restore", "evict 2", "", "expire 0, delete 0"},
		"drill uploads":                {archived + ", restore, capture 0, capture 2", "upload 2", "upload 0, evict 0", "evict 2"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for _, f := range allFaults {
				for step, hasStruck := 0, true; hasStruck && !t.Failed(); step++ {
					w := newWorld(t)
					w.runScript(test.before)
					if hasStruck = w.runWithFault(test.faulty, f, step, test.others); hasStruck || f == pause {
						w.runScript(test.after)
						w.requireConvergence()
					}
					w.close()
				}
			}
		})
	}
}

func TestRandomHistoriesOfTwoClustersLoseNothing(t *testing.T) {
	runRandomHistories(t, nil, "backup")
}

func TestRandomHistoriesWithDamagedObjectsAndRefusedWritesLoseNothing(t *testing.T) {
	// Only a read finds a flipped bit, so the last operations attempt an eviction and inspect what it has found.
	runRandomHistories(t, []string{"flip-bit", "refuse-deletions", "refuse-camera", "refuse-manifests", "restart"},
		"backup, deliver, restart 0, compare 0, delete 0, evict 0, inspect 0")
}

// runRandomHistories also draws from addedVerbs, and ends each history with finalScript.
func runRandomHistories(t *testing.T, addedVerbs []string, finalScript string) {
	t.Parallel()
	faultyVerbs := []string{"upload", "upload", "evict", "delete", "compare", "inspect"}
	otherVerbs := append([]string{
		"capture", "capture", "follow", "follow", "backup", "expire", "hold", "hold", "destroy", "deliver", "freeze-listing", "misconfigure", "restart",
	}, faultyVerbs...)
	otherVerbs = append(otherVerbs, addedVerbs...)
	for seed := range *seedCount {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			w, random := newWorld(t), rand.New(rand.NewPCG(seed, 0))
			defer w.close()
			w.runScript("capture")
			for round := 0; round < 30 && !t.Failed(); round++ {
				if round == 15 {
					w.runScript("restore")
				}
				index, others := random.IntN(len(w.nodes)), make([]string, 1+random.IntN(5))
				for i := range others {
					others[i] = fmt.Sprint(otherVerbs[random.IntN(len(otherVerbs))], " ", (index+1+random.IntN(len(w.nodes)-1))%len(w.nodes))
				}
				f, step := allFaults[random.IntN(len(allFaults))], random.IntN(5)
				if f == pause {
					step = random.IntN(12)
				}
				w.runWithFault(fmt.Sprint(faultyVerbs[random.IntN(len(faultyVerbs))], " ", index), f, step, strings.Join(others, ", "))
			}
			w.runScript(finalScript)
			w.requireConvergence()
		})
	}
}
