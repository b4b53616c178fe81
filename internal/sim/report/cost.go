package report

import "slices"

// SummarizeCost derives Cost from Nodes, which served cameraCount cameras.
func (r *Report) SummarizeCost(cameraCount int) {
	cost := Cost{IdleCoresPerNode: r.Cost.IdleCoresPerNode}
	var cores, finalCores []float64
	var finalTotal float64
	for _, node := range r.Nodes {
		cost.NodeCores += node.Cores
		cost.NodePeakRSSMiB = max(cost.NodePeakRSSMiB, node.PeakRSSMiB)
		if node.Cores > 0 {
			cores = append(cores, node.Cores)
		}
		if node.FinalCores > 0 {
			finalCores, finalTotal = append(finalCores, node.FinalCores), finalTotal+node.FinalCores
		}
		for _, sample := range node.Samples {
			if peak := cost.ReorderPeakMiB; peak == nil || sample.ReorderPeakMiB != nil && *sample.ReorderPeakMiB > *peak {
				cost.ReorderPeakMiB = sample.ReorderPeakMiB
			}
		}
	}
	cost.MedianNodeCores = FindMedian(cores)
	if len(finalCores) > 0 {
		cost.Imbalance = Divide(slices.Max(finalCores), finalTotal/float64(len(finalCores)))
	}
	cost.CamerasPerCore = Divide(float64(cameraCount), cost.NodeCores)
	r.Cost = cost
}
