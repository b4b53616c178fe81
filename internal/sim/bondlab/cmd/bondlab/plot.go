package main

import (
	"fmt"
	"html"
	"math"
	"slices"
	"strings"

	"example.com/fieldcam/internal/bond/codec"
	"example.com/fieldcam/internal/sim/bondlab"
	"example.com/fieldcam/internal/sim/scenario"
)

// Sizes are in pixels.
const (
	plotLeft, plotTop, plotWidth = 55, 65, 820
	panelHeight, panelSpacing    = 105, 155
	// samplesPerSecond is bondlab's sampling rate, and rateWindow the samples in one sending rate.
	samplesPerSecond, rateWindow = 10, 5
)

type series struct {
	label, style string
	values       []float64
}

type panel struct {
	title    string
	gridStep float64
	series   []series
}

func printPlot(spec *scenario.Scenario, camera int) error {
	var samples []bondlab.Sample
	err := bondlab.Run(spec, bondlab.Options{OnSample: func(sample bondlab.Sample) {
		if sample.Camera == camera {
			samples = append(samples, sample)
		}
	}}, &bondlab.Result{})
	if err != nil {
		return err
	}
	if len(samples) == 0 {
		return fmt.Errorf("scenario %q has no camera with index %d", spec.Name, camera)
	}
	panels := buildPanels(samples)
	var svg strings.Builder
	fmt.Fprintf(&svg, `<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 %d %d" font-family="sans-serif" font-size="12" fill="#222">
<rect width="100%%" height="100%%" fill="#fff"/>
<text x="%d" y="24" font-size="15">Camera %d of scenario %s, in virtual time</text>
`, plotLeft+plotWidth+25, plotTop+len(panels)*panelSpacing-20, plotLeft, camera, html.EscapeString(spec.Name))
	for index, p := range panels {
		fmt.Fprintf(&svg, "<g transform=\"translate(%d %d)\">\n", plotLeft, plotTop+index*panelSpacing)
		p.writeElements(&svg)
		svg.WriteString("</g>\n")
	}
	_, err = fmt.Println(svg.String() + "</svg>")
	return err
}

func buildPanels(samples []bondlab.Sample) (panels []panel) {
	buildSeries := func(label, style string, getValue func(index int) float64) series {
		values := make([]float64, len(samples))
		for index := range values {
			values[index] = getValue(index)
		}
		return series{label, style, values}
	}
	for path := range samples[0].Paths {
		panels = append(panels, panel{fmt.Sprintf("Modem %d, Mbit/s", path), 1, []series{
			buildSeries("true capacity", `stroke="#c4c4c4" stroke-width="4"`, func(i int) float64 { return float64(samples[i].Paths[path].TrueCapacity) / 1e6 }),
			buildSeries("estimate", `stroke="#d55e00" stroke-width="0.8"`, func(i int) float64 { return float64(samples[i].Paths[path].Capacity) / 1e6 }),
			buildSeries("sending rate", `stroke="#0072b2" stroke-width="1.3"`, func(i int) float64 {
				end := min(max(i+rateWindow/2, rateWindow), len(samples)-1)
				sentBytes := samples[end].Paths[path].SentBytes - samples[max(end-rateWindow, 0)].Paths[path].SentBytes
				return float64(sentBytes) * 8 / 1e6 * samplesPerSecond / rateWindow
			}),
		}})
	}
	return append(panels, panel{"Delay at the viewer, s", 0.5, []series{
		buildSeries("live deadline", `stroke="#222" stroke-dasharray="5 4"`, func(int) float64 { return codec.LiveDeadline.Seconds() }),
		buildSeries("picture age", `stroke="#009e73" stroke-width="1.3"`, func(i int) float64 { return samples[i].PictureAge.Seconds() }),
	}})
}

func (p panel) writeElements(svg *strings.Builder) {
	sampleCount, maximum := len(p.series[0].values), p.gridStep
	for _, s := range p.series {
		maximum = max(maximum, math.Ceil(slices.Max(s.values)/p.gridStep)*p.gridStep)
	}
	toX := func(index int) float64 { return float64(index) * plotWidth / float64(sampleCount) }
	toY := func(value float64) float64 { return panelHeight * (1 - value/maximum) }

	fmt.Fprintf(svg, "<text y=\"-10\" font-weight=\"bold\">%s</text>\n", p.title)
	for value := 0.0; value <= maximum; value += p.gridStep {
		fmt.Fprintf(svg, "<path d=\"M0 %.1fH%d\" stroke=\"#e8e8e8\"/><text x=\"-8\" y=\"%.1f\" text-anchor=\"end\">%g</text>\n", toY(value), plotWidth, toY(value)+4, value)
	}
	for index := 0; index <= sampleCount; index += 10 * samplesPerSecond {
		fmt.Fprintf(svg, "<text x=\"%.1f\" y=\"%d\" text-anchor=\"middle\">%d s</text>\n", toX(index), panelHeight+16, index/samplesPerSecond)
	}
	for seriesIndex, s := range p.series {
		legendX := plotWidth - 130*(len(p.series)-seriesIndex)
		fmt.Fprintf(svg, "<path d=\"M%d -14h24\" %s/><text x=\"%d\" y=\"-10\">%s</text>\n", legendX, s.style, legendX+30, s.label)
		fmt.Fprintf(svg, `<polyline fill="none" stroke-linejoin="round" %s points="`, s.style)
		for index, value := range s.values {
			fmt.Fprintf(svg, "%.1f,%.1f ", toX(index), toY(value))
		}
		svg.WriteString("\"/>\n")
	}
}
