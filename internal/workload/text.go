package workload

import (
	"math"
	"math/rand/v2"
	"slices"
	"strings"
)

// The text model is a stock sentence, or a first-order Markov chain over a Zipf vocabulary.
// Its parameters give the compressibility of real repair notes; see journal/delta-encoding.md.
const (
	vocabularySize, wordExponent, wordOffset                = 30000, 1.4, 40
	successorProbability, successorCount, successorExponent = 0.6, 24, 1.1
	stockProbability, stockCount                            = 0.22, 3000
	typoProbability                                         = 0.25
)

var (
	commonWords = strings.Fields(`the and not to replaced of working in on with is was for no cleaned broken new power but needs switch
		cable it motor checked faulty tested fault customer unit loose battery pump valve repaired removed after found fitted
		leaking sensor filter when off from be all parts wire control board fan seal pressure supply fuse reset adjusted blocked
		worn noisy water return visit access ordered required advised connection bearing belt relay heating damaged running
		intermittent thermostat contact replacement spare tightened drain cover inside outlet inlet reading meter display
		error code stopped starts again site manager called left safe isolated corroded cracked flushed aligned`)
	onsets       = strings.Fields("b c c d f g h l l m n p p r r s s t t v w br ch cl cr fl gr pl pr sh sp st th tr")
	nuclei       = strings.Fields("a a a e e e e i i i o o u ea oo ou")
	codas        = strings.Split(",,,,n,n,r,r,s,t,t,l,d,m,ck,ng,nt,st", ",")
	wordSuffixes = strings.Split(",,,,ed,ed,ing,er,s,s,tion,ly,e", ",")
)

// sampler draws items by weight.
type sampler[T any] struct {
	items      []T
	cumulative []float64
}

func newSampler[T any](items []T, weights ...float64) sampler[T] {
	for index := 1; index < len(weights); index++ {
		weights[index] += weights[index-1]
	}
	return sampler[T]{items, weights}
}

func newZipfSampler[T any](items []T, exponent, offset float64) sampler[T] {
	weights := make([]float64, len(items))
	for rank := range weights {
		weights[rank] = math.Pow(float64(rank)+offset, -exponent)
	}
	return newSampler(items, weights...)
}

func (s sampler[T]) draw(random *rand.Rand) T {
	index, _ := slices.BinarySearch(s.cumulative, random.Float64()*s.cumulative[len(s.cumulative)-1])
	return s.items[index]
}

func generateItems[T any](count int, generate func() T) []T {
	items := make([]T, count)
	for index := range items {
		items[index] = generate()
	}
	return items
}

func chooseItem[T any](random *rand.Rand, items ...T) T { return items[random.IntN(len(items))] }

func drawLogNormal(random *rand.Rand, median, sigma float64) float64 {
	return median * math.Exp(sigma*random.NormFloat64())
}

func generateWord(random *rand.Rand, syllableCount int) string {
	return strings.Join(generateItems(syllableCount, func() string {
		return chooseItem(random, onsets...) + chooseItem(random, nuclei...) + chooseItem(random, codas...)
	}), "")
}

func capitalize(text string) string { return strings.ToUpper(text[:1]) + text[1:] }

type textModel struct {
	random                *rand.Rand
	words, stockSentences sampler[string]
	successorRanks        sampler[int]
	successors            map[successorKey]string
}

type successorKey struct {
	word string
	rank int
}

func newTextModel(random *rand.Rand) *textModel {
	words := slices.Concat(commonWords, generateItems(vocabularySize-len(commonWords), func() string {
		return generateWord(random, chooseItem(random, 1, 1, 1, 2)) + chooseItem(random, wordSuffixes...)
	}))
	rank := 0
	ranks := generateItems(successorCount, func() int { rank++; return rank })
	m := &textModel{
		random: random, words: newZipfSampler(words, wordExponent, wordOffset),
		successorRanks: newZipfSampler(ranks, successorExponent, 1), successors: make(map[successorKey]string),
	}
	m.stockSentences = newZipfSampler(generateItems(stockCount, func() string { return m.generateSentence(2 + random.IntN(3)) }), 1, 3)
	return m
}

func (m *textModel) generateSentence(wordCount int) string {
	words := []string{m.words.draw(m.random)}
	for len(words) < wordCount {
		next := m.words.draw(m.random)
		if m.random.Float64() < successorProbability {
			key := successorKey{words[len(words)-1], m.successorRanks.draw(m.random)}
			if m.successors[key] == "" {
				m.successors[key] = next
			}
			next = m.successors[key]
		}
		words = append(words, next)
	}
	sentence := []byte(strings.Join(words, " ") + ".")
	if m.random.Float64() < typoProbability {
		sentence[m.random.IntN(len(sentence)-1)] = chooseItem(m.random, []byte("aeiourstnlkxy ,,-/'0123456789ACDPST")...)
	}
	if m.random.Float64() < 0.7 {
		return capitalize(string(sentence))
	}
	return string(sentence)
}

// generateText returns sentences that need no escaping in JSON.
func (m *textModel) generateText() string {
	var sentences []string
	for size := int(min(max(drawLogNormal(m.random, 30, 0.9), 12), 500)); size > 0; size -= 1 + len(sentences[len(sentences)-1]) {
		if m.random.Float64() < stockProbability {
			sentences = append(sentences, m.stockSentences.draw(m.random))
		} else {
			sentences = append(sentences, m.generateSentence(2+m.random.IntN(8)))
		}
	}
	return strings.Join(sentences, " ")
}
