// Package aac encodes mono speech as AAC-LC (ISO 14496-3, subpart 4), for a camera's loudspeaker on a local network.
//
// It spends the whole legal size of a frame instead of modelling the ear: each frame has one long window and one step size, and
// keeps as many of its largest coefficients as fit. The package imports no other fieldcam package.
package aac

import (
	"fmt"
	"math"
	"math/bits"
	"math/cmplx"
	"sort"

	bitio "github.com/bluenviron/mediacommon/v2/pkg/bits"
)

const (
	// FrameLength is the number of samples of an access unit. The decoder's output lags the input by as many.
	FrameLength = 1024
	windowSize  = 2 * FrameLength
	// maxFrameBits is the decoder's input buffer for one channel.
	maxFrameBits = 6144

	// In escapeCodebook, a pair of values that are each zero or at least minEscapedValue needs one of only four codewords.
	escapeCodebook                   = 11
	minEscapedValue, maxEscapedValue = 16, 8191
	// unityGain is the global gain whose step size is 1, which is far below the rounding of 16-bit samples.
	unityGain, maxGain = 100, 255
)

// pairCodes is indexed by whether the first and the second value are escaped.
var pairCodes = [2][2]struct {
	code     uint64
	bitCount int
}{{{0x000, 4}, {0x38e, 10}}, {{0x1c2, 9}, {0x004, 5}}}

// bandCounts has the number of scale factor bands of a long window, by sample rate.
var bandCounts = map[int]int{8000: 40, 12000: 43, 16000: 43, 24000: 47, 48000: 49}

// Encoder holds the samples that the next access units need.
type Encoder struct {
	bandCount int
	// samples starts with the previous frame.
	samples []int16
}

// NewEncoder returns an encoder for 8,000, 12,000, 16,000, 24,000 or 48,000 Hz.
func NewEncoder(sampleRate int) (*Encoder, error) {
	if bandCounts[sampleRate] == 0 {
		return nil, fmt.Errorf("encode AAC: sample rate %d is not supported", sampleRate)
	}
	return &Encoder{bandCount: bandCounts[sampleRate], samples: make([]int16, FrameLength)}, nil
}

// EncodeSamples returns the access units that samples complete.
func (e *Encoder) EncodeSamples(samples []int16) (units [][]byte) {
	for e.samples = append(e.samples, samples...); len(e.samples) >= windowSize; e.samples = e.samples[FrameLength:] {
		coefficients := transformWindow(e.samples[:windowSize])
		gain := unityGain + sort.Search(maxGain-unityGain, func(step int) bool { return e.encodeFrame(coefficients, unityGain+step) != nil })
		units = append(units, e.encodeFrame(coefficients, gain))
	}
	return units
}

// Flush returns the access units that a decoder needs to play all samples so far, and leaves only silence in e.
func (e *Encoder) Flush() [][]byte {
	return e.EncodeSamples(make([]int16, FrameLength+(windowSize-len(e.samples))%FrameLength))
}

// transformWindow returns the MDCT of samples under the sine window, each coefficient raised to the power 3/4 of the quantizer.
func transformWindow(samples []int16) (coefficients []float64) {
	const phaseOffset = (FrameLength + 1) / 2.0
	values := make([]complex128, windowSize)
	for index, sample := range samples {
		values[index] = cmplx.Rect(float64(sample)*math.Sin(math.Pi*(float64(index)+0.5)/windowSize), -math.Pi*float64(index)/windowSize)
	}
	for index, value := range computeFFT(values)[:FrameLength] {
		coefficient := 2 * real(value*cmplx.Rect(1, -2*math.Pi*phaseOffset*(float64(index)+0.5)/windowSize))
		coefficients = append(coefficients, math.Copysign(math.Pow(math.Abs(coefficient), 0.75), coefficient))
	}
	return coefficients
}

// computeFFT takes a number of values that is a power of two.
func computeFFT(values []complex128) []complex128 {
	result := make([]complex128, len(values))
	for index, value := range values {
		result[bits.Reverse(uint(index))>>bits.LeadingZeros(uint(len(values)-1))] = value
	}
	for half := 1; half < len(result); half *= 2 {
		for offset := range half {
			twiddle := cmplx.Rect(1, -math.Pi*float64(offset)/float64(half))
			for index := offset; index < len(result); index += 2 * half {
				odd := twiddle * result[index+half]
				result[index], result[index+half] = result[index]+odd, result[index]-odd
			}
		}
	}
	return result
}

// encodeFrame returns a raw_data_block with one channel, or nil if gain is too low for a value or for maxFrameBits.
func (e *Encoder) encodeFrame(coefficients []float64, gain int) []byte {
	const maxPairBits, sectionEscape, endElement = 49, 31, 7
	block, bitCount := make([]byte, (maxFrameBits+2*maxPairBits)/8), 0
	write := func(value uint64, size int) { bitio.WriteBitsUnsafe(block, &bitCount, value, size) }
	write(0, 3+4) // A single channel element and its tag.
	write(uint64(gain), 8)
	write(uint64(e.bandCount)<<1, 1+2+1+6+1) // ics_info of a long sine window without prediction.
	write(escapeCodebook, 4)
	write(sectionEscape<<5|uint64(e.bandCount-sectionEscape), 5+5)
	write(0, e.bandCount+3) // Each band has the global gain. There are no pulses, no TNS and no gain control.
	scale := math.Exp2(-0.75 * float64(gain-unityGain) / 4)
	for index := 0; index < FrameLength; index += 2 {
		pair := coefficients[index : index+2]
		magnitudes := [2]uint64{quantizeMagnitude(pair[0] * scale), quantizeMagnitude(pair[1] * scale)}
		if max(magnitudes[0], magnitudes[1]) > maxEscapedValue || bitCount > maxFrameBits {
			return nil
		}
		writePair(write, pair, magnitudes)
	}
	if write(endElement, 3); bitCount > maxFrameBits {
		return nil
	}
	return block[:(bitCount+7)/8]
}

// quantizeMagnitude returns the nearest of zero and the values from minEscapedValue on.
func quantizeMagnitude(value float64) uint64 {
	const deadZone = 0.6 * minEscapedValue // It is half of that value after the decoder's power of 4/3.
	if math.Abs(value) < deadZone {
		return 0
	}
	return max(uint64(math.Abs(value)+0.5), minEscapedValue)
}

func writePair(write func(value uint64, size int), pair []float64, magnitudes [2]uint64) {
	codeword := pairCodes[min(magnitudes[0], 1)][min(magnitudes[1], 1)]
	write(codeword.code, codeword.bitCount)
	for index, magnitude := range magnitudes {
		if magnitude > 0 {
			write(math.Float64bits(pair[index])>>63, 1)
		}
	}
	for _, magnitude := range magnitudes {
		if size := bits.Len64(magnitude) - 1; magnitude > 0 {
			write(1<<(size-3)-2, size-3) // size-4 ones, and a zero.
			write(magnitude-1<<size, size)
		}
	}
}
