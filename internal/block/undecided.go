package block

import "slices"

// These limit UndecidedVersion.Later, Verdict.Witnesses, and the dots of one witness.
const (
	MaxLaterVersions = 16
	MaxWitnessCount  = 16
	MaxWitnessDots   = 64
)

// UndecidedVersion is a version that one of Later, which are live versions of Key, may supersede. Later is empty if there are too many.
type UndecidedVersion struct {
	Key     []byte
	Version Version
	Later   []Version
}

// Verdict is what replicas know of an UndecidedVersion.
type Verdict struct {
	// Witnesses are lists of dots. A replica that has the later versions, counts all dots of one list, and lacks the version has superseded it.
	Witnesses [][]Dot
	// IsFinal says that no other replica needs to be asked.
	IsFinal bool
}

// AddWitness ignores a witness that v has, or that exceeds a limit.
func (v *Verdict) AddWitness(witness []Dot) {
	isKnown := slices.ContainsFunc(v.Witnesses, func(known []Dot) bool { return slices.Equal(known, witness) })
	if !isKnown && len(v.Witnesses) < MaxWitnessCount && len(witness) <= MaxWitnessDots {
		v.Witnesses = append(slices.Clip(v.Witnesses), witness)
	}
}

// Join adds what other says.
func (v *Verdict) Join(other Verdict) {
	for _, witness := range other.Witnesses {
		v.AddWitness(witness)
	}
	v.IsFinal = v.IsFinal || other.IsFinal
}

// ProvesSuperseded reports whether countsDot holds for all dots of a witness.
func (v *Verdict) ProvesSuperseded(countsDot func(Dot) bool) bool {
	return slices.ContainsFunc(v.Witnesses, func(witness []Dot) bool {
		return !slices.ContainsFunc(witness, func(dot Dot) bool { return dot.IsLegacy() || !countsDot(dot) })
	})
}
