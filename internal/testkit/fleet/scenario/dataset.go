package scenario

import (
	"fmt"
	"slices"
)

// Dataset is a dataset besides the default one, which every node keeps.
type Dataset struct {
	Name string `yaml:"name"`
	// Relays holds node and group names.
	Relays []string `yaml:"relays"`
}

// Grant names the datasets of a node.
type Grant struct {
	Write []string `yaml:"write"`
	Read  []string `yaml:"read"`
}

// ListDatasetNames returns the names of s.Datasets.
func (s *Scenario) ListDatasetNames() (names []string) {
	for _, dataset := range s.Datasets {
		names = append(names, dataset.Name)
	}
	return names
}

func (s *Scenario) validateDatasets() error {
	for index, dataset := range s.Datasets {
		relays, err := s.FindNodes(dataset.Relays)
		if err != nil {
			return fmt.Errorf("relays of dataset %q: %w", dataset.Name, err)
		}
		if dataset.Name == "" || dataset.Name == "default" || slices.Index(s.ListDatasetNames(), dataset.Name) != index || s.HasUpgrade() ||
			slices.ContainsFunc(relays, func(n *Node) bool { return n.Group.Role != "relay" || n.Group.Stopped }) {
			return fmt.Errorf(`dataset %d needs a unique name other than "default", relays that are not stopped, and a scenario without an upgrade`, index+1)
		}
	}
	for _, group := range s.Groups {
		if err := s.validateGrant(group.Grant); err != nil {
			return fmt.Errorf("group %q: %w", group.Name, err)
		}
	}
	return nil
}

func (s *Scenario) validateGrant(grant Grant) error {
	for _, name := range slices.Concat(grant.Write, grant.Read) {
		if !slices.Contains(s.ListDatasetNames(), name) {
			return fmt.Errorf("the grant names %q, which is not in datasets", name)
		}
	}
	return nil
}
