package workload

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
)

// catalog is the reference data that all orders share. It returns JSON.
type catalog struct {
	random                                    *rand.Rand
	givenNames, surnames, mailDomains, models sampler[string]
	streets                                   [depotCount]sampler[street]
	parts                                     sampler[part]
}

type street struct {
	name, city string
	postcode   int
	location
}

type location struct{ latitude, longitude float64 }

type part struct {
	sku, name string
	unitPrice float64
}

func formatRounded(number float64, digitCount int) string {
	scale := math.Pow10(digitCount)
	return strconv.FormatFloat(math.Round(number*scale)/scale, 'f', -1, 64)
}

func (l location) drawNear(random *rand.Rand, deviation float64) location {
	return location{l.latitude + deviation*random.NormFloat64(), l.longitude + deviation*random.NormFloat64()}
}

func (l location) formatMembers() string {
	return `"lat":` + formatRounded(l.latitude, 5) + `,"lon":` + formatRounded(l.longitude, 5)
}

func newCatalog(random *rand.Rand) *catalog {
	c := &catalog{random: random}
	c.givenNames, c.surnames = newZipfSampler(c.generateNames(3000), 1, 10), newZipfSampler(c.generateNames(40000), 0.9, 10)
	c.mailDomains = newZipfSampler(c.generateNames(500), 1.6, 1)
	streetNames := newZipfSampler(c.generateNames(20000), 0.8, 10)
	for depot := range c.streets {
		c.streets[depot] = c.generateStreets(streetNames)
	}
	makes := newZipfSampler(c.generateNames(150), 1, 1)
	categories := newZipfSampler(strings.Fields(`boiler air_conditioner heat_pump water_heater refrigerator compressor generator pump
		dishwasher oven lift meter ventilation door_controller`), 1, 1)
	c.models = newZipfSampler(generateItems(4000, func() string {
		return fmt.Sprintf(`"category":%q,"make":%q,"model":"%s-%d"`, categories.draw(random), makes.draw(random), c.generateCode(), 100+random.IntN(9899))
	}), 1, 5)
	partWords := newZipfSampler(slices.Concat(commonWords[20:], generateItems(600, func() string { return generateWord(random, 2) })), 1, 1)
	c.parts = newZipfSampler(generateItems(20000, func() part {
		words := generateItems(2+random.IntN(2), func() string { return partWords.draw(random) })
		return part{fmt.Sprintf("P-%06d", random.IntN(1e6)), capitalize(strings.Join(words, " ")), math.Round(100*drawLogNormal(random, 20, 1.1)) / 100}
	}), 1.1, 5)
	return c
}

func (c *catalog) generateNames(count int) []string {
	return generateItems(count, func() string { return capitalize(generateWord(c.random, 2)) })
}

func (c *catalog) generateCode() string {
	return string(generateItems(2, func() byte { return chooseItem(c.random, []byte("ABCDEFGHJKLMNPRSTUVWXYZ")...) }))
}

func (c *catalog) generateStreets(names sampler[string]) sampler[street] {
	random := c.random
	centre := location{50.5 + 5*random.Float64(), -4.5 + 5*random.Float64()}
	cities := newZipfSampler(generateItems(12, func() street { return street{city: c.generateNames(1)[0], postcode: 10000 + random.IntN(89000)} }), 1.3, 1)
	return newZipfSampler(generateItems(1500, func() street {
		city := cities.draw(random)
		return street{names.draw(random) + " " + chooseItem(random, streetTypes...), city.city, city.postcode + random.IntN(20), centre.drawNear(random, 0.12)}
	}), 0.8, 10)
}

func (c *catalog) generateSite(depot int) (string, location) {
	chosen := c.streets[depot].draw(c.random)
	site := chosen.drawNear(c.random, 0.002)
	return fmt.Sprintf(`{"street":"%d %s","city":%q,"postcode":"%d",%s}`,
		1+int(drawLogNormal(c.random, 90, 1.3)), chosen.name, chosen.city, chosen.postcode, site.formatMembers()), site
}

func (c *catalog) generateCustomer(depot int) string {
	givenName, surname, email := c.givenNames.draw(c.random), c.surnames.draw(c.random), "null"
	if c.random.Float64() < 0.6 {
		email = strings.ToLower(`"` + givenName + "." + surname + "@" + c.mailDomains.draw(c.random) + `.example"`)
	}
	return fmt.Sprintf(`{"id":"C-%07d","name":"%s %s","phone":"+44 %d %06d","email":%s}`,
		c.random.IntN(1_500_000), givenName, surname, 1200+7*depot, c.random.IntN(1e6), email)
}

func (c *catalog) generateAsset() string {
	return fmt.Sprintf(`{%s,"serial":"%s%08d"}`, c.models.draw(c.random), c.generateCode(), c.random.IntN(1e8))
}
