package estimate

import (
	"math"
	"math/rand/v2"

	"example.com/fieldcam/internal/bond/codec"
	"example.com/fieldcam/internal/media"
)

const (
	particleCount = 128
	// A larger bucket acts like one of maxBucketSize, since no burst is longer.
	minBucketSize = 1500
	maxBucketSize = MaxQueueLimit
	// A particle's probability that a burst of radio loss starts is within these limits.
	minBurstStart, maxBurstStart = 0.003, 0.3
	// burstContinuation is the probability that such a burst takes the next packet too.
	burstContinuation = 0.6
	// tokenNoiseSeconds is the error in a packet's time at the policer.
	tokenNoiseSeconds = 0.002
	// A particle's rate steps up that often, by a factor of up to maxRateStep, which finds the end of a throttling.
	rateStepsPerSecond = 0.03
	maxRateStep        = 8
	// freshParticleCount particles are drawn from the prior at each resampling, with freshParticleWeight
	// of the others' weight, so that the filter follows a step in the rate.
	freshParticleCount  = 12
	freshParticleWeight = 0.05
)

// tokenBucket is in link bytes, and link bytes per second.
type tokenBucket struct{ rate, size, tokens float64 }

func (b *tokenBucket) fill(seconds float64) { b.tokens = min(b.tokens+b.rate*seconds, b.size) }

// bucketParticle is one hypothesis: a token bucket, followed by a radio link with bursts of random loss.
type bucketParticle struct {
	tokenBucket
	burstStart float64
	isInBurst  bool
	weight     float64
}

// bucketFilter is a particle filter that estimates a token bucket from the outcomes of packets. A loss lowers the
// estimate only as far as a lack of tokens explains it better than radio loss does. Without losses, the
// rates drift and only the higher ones survive, which probes for capacity.
type bucketFilter struct {
	// The weights add up to 1.
	particles [particleCount]bucketParticle
	// random has a fixed seed, so that a Sender stays deterministic.
	random    *rand.Rand
	drift     float64
	updatedAt media.Instant
}

func newBucketFilter(now media.Instant, deliveredRate, drift float64) *bucketFilter {
	f := &bucketFilter{random: rand.New(rand.NewPCG(1, 1)), drift: drift, updatedAt: now}
	for index := range f.particles {
		f.particles[index] = f.drawParticle(deliveredRate, 1.0/particleCount)
	}
	return f
}

func (f *bucketFilter) drawLogUniform(low, high float64) float64 {
	return low * math.Exp(f.random.Float64()*math.Log(high/low))
}

func (f *bucketFilter) drawParticle(deliveredRate, weight float64) bucketParticle {
	size := f.drawLogUniform(minBucketSize, maxBucketSize)
	rate := max(deliveredRate*f.drawLogUniform(0.25, 4), MinRate)
	return bucketParticle{
		tokenBucket: tokenBucket{rate: rate, size: size, tokens: f.drawLogUniform(codec.ProbeSize, size)},
		burstStart:  f.drawLogUniform(minBurstStart, maxBurstStart),
		weight:      weight,
	}
}

// drawFactor returns a factor around 1 whose logarithm has a mean of 0, and about the given standard deviation.
func (f *bucketFilter) drawFactor(deviation float64) float64 {
	const halfSqrt12 = 1.732
	half := (f.random.Float64() - 0.5) * halfSqrt12 * deviation
	return (1 + half) / (1 - half)
}

// observePacket returns the probability that the filter gave to the packet's outcome.
func (f *bucketFilter) observePacket(packet LoggedPacket, deliveredRate float64) (likelihood float64) {
	seconds := packet.SentAt.Sub(f.updatedAt).Seconds()
	f.updatedAt = packet.SentAt
	deviation := f.drift * math.Sqrt(min(seconds, 1))
	for index := range f.particles {
		particle := &f.particles[index]
		if seconds > 0 {
			if f.random.Float64() < seconds*rateStepsPerSecond {
				particle.rate *= f.drawLogUniform(1, maxRateStep)
			}
			particle.rate = min(max(particle.rate*f.drawFactor(deviation), MinRate), MaxRate)
			particle.size = min(max(particle.size*f.drawFactor(deviation/2), minBucketSize), maxBucketSize)
			particle.fill(seconds)
		}
		particle.weight *= particle.observeOutcome(float64(packet.Size), packet.outcome == OutcomeLost, f.random)
		likelihood += particle.weight
	}
	squaredWeights := 0.0
	for index := range f.particles {
		particle := &f.particles[index]
		particle.weight /= likelihood
		squaredWeights += particle.weight * particle.weight
	}
	if effectiveCount := 1 / squaredWeights; effectiveCount < particleCount/2 {
		f.resampleParticles(deliveredRate)
	}
	return likelihood
}

// observeOutcome returns the probability of the outcome of a packet of size bytes, and applies that outcome.
func (p *bucketParticle) observeOutcome(size float64, isLost bool, random *rand.Rand) float64 {
	const maxDropProbability = 0.97
	noise := min(p.rate*tokenNoiseSeconds, size)
	dropProbability := min(max(0.5+(size-p.tokens)/(2*noise), 0), maxDropProbability)
	radioLoss := p.burstStart
	if p.isInBurst {
		radioLoss = burstContinuation
	}
	lossProbability := dropProbability + (1-dropProbability)*radioLoss
	if isDropped := isLost && random.Float64()*lossProbability < dropProbability; !isDropped {
		p.tokens = max(p.tokens-size, 0)
		p.isInBurst = isLost
	}
	if isLost {
		return lossProbability
	}
	return 1 - lossProbability
}

// resampleParticles uses systematic resampling.
func (f *bucketFilter) resampleParticles(deliveredRate float64) {
	const (
		keptCount           = particleCount - freshParticleCount
		keptWeight          = 1 / (keptCount + freshParticleCount*freshParticleWeight)
		burstStartDeviation = 0.2
	)
	previous := f.particles
	source, position := 0, f.random.Float64()/keptCount
	for index := range keptCount {
		for ; position > previous[source].weight && source < particleCount-1; source++ {
			position -= previous[source].weight
		}
		position += 1.0 / keptCount
		particle := previous[source]
		particle.weight = keptWeight
		particle.burstStart = min(max(particle.burstStart*f.drawFactor(burstStartDeviation), minBurstStart), maxBurstStart)
		f.particles[index] = particle
	}
	for index := keptCount; index < particleCount; index++ {
		f.particles[index] = f.drawParticle(deliveredRate, keptWeight*freshParticleWeight)
	}
}

// estimateBucket returns the mean of the particles.
func (f *bucketFilter) estimateBucket() (mean tokenBucket) {
	for index := range f.particles {
		particle := &f.particles[index]
		mean.rate += particle.weight * particle.rate
		mean.size += particle.weight * particle.size
		mean.tokens += particle.weight * particle.tokens
	}
	return mean
}
