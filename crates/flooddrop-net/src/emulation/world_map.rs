//! Places sites on a map of the world, and derives their round trips from their distances.

use serde::{Deserialize, Serialize};

const EARTH_RADIUS_KM: f64 = 6371.0;
/// Light in fiber.
const SIGNAL_SPEED_KM_PER_MS: f64 = 200.0;
/// The length of a route over that of the great circle.
const ROUTE_STRETCH: f64 = 1.5;
/// The one-way delay between two sites in one city.
const MIN_DELAY_MS: f64 = 1.0;
/// How far a site can be from the center of its region, in degrees of latitude and longitude.
const REGION_RADII: [f64; 2] = [10.0, 15.0];
/// The steps of the R2 low-discrepancy sequence, which spreads any number of sites evenly.
const SEQUENCE_STEPS: [f64; 2] = [0.754_877_666, 0.569_840_291];

/// A position in degrees.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Location {
    latitude: f64,
    longitude: f64,
}

impl Location {
    /// Returns the round trip between a site here and another site at `other`.
    pub fn compute_rtt_ms(self, other: Self) -> f64 {
        let (own_sine, own_cosine) = self.latitude.to_radians().sin_cos();
        let (other_sine, other_cosine) = other.latitude.to_radians().sin_cos();
        let longitude_cosine = (self.longitude - other.longitude).to_radians().cos();
        let cosine = own_sine * other_sine + own_cosine * other_cosine * longitude_cosine;
        let route_km = EARTH_RADIUS_KM * cosine.clamp(-1.0, 1.0).acos() * ROUTE_STRETCH;
        2.0 * (MIN_DELAY_MS + route_km / SIGNAL_SPEED_KM_PER_MS)
    }
}

/// Sites that are near each other, and can fail together.
#[derive(Debug, PartialEq)]
pub struct Region {
    /// The name in scenario files.
    pub name: &'static str,
    center: Location,
    site_percent: usize,
}

impl Region {
    /// All regions, the largest first.
    pub const ALL: &[Self] = &[
        Self::new("europe", 50.0, 9.0, 27),
        Self::new("north_america_east", 39.0, -80.0, 17),
        Self::new("east_asia", 33.0, 128.0, 14),
        Self::new("south_asia", 12.0, 90.0, 13),
        Self::new("north_america_west", 38.0, -118.0, 11),
        Self::new("south_america", -18.0, -52.0, 8),
        Self::new("africa", 0.0, 30.0, 6),
        Self::new("oceania", -32.0, 148.0, 4),
    ];

    const fn new(name: &'static str, latitude: f64, longitude: f64, site_percent: usize) -> Self {
        Self {
            name,
            center: Location {
                latitude,
                longitude,
            },
            site_percent,
        }
    }
}

/// Returns the region and the location of the sites 0, 1, 2 and so on. Any number of leading sites
/// gives each region its share, and the first five are in five regions.
pub fn iter_site_placements() -> impl Iterator<Item = (&'static Region, Location)> {
    let mut site_counts = [0_usize; Region::ALL.len()];
    (1..).map(move |number: usize| {
        let compute_excess_percent = |&index: &usize| {
            (100 * site_counts[index]).cast_signed()
                - (number * Region::ALL[index].site_percent).cast_signed()
        };
        let index = (0..Region::ALL.len())
            .min_by_key(compute_excess_percent)
            .unwrap_or_default();
        site_counts[index] += 1;
        let region = &Region::ALL[index];
        let [latitude_offset, longitude_offset] = [0, 1].map(|axis| {
            let fraction = (site_counts[index] as f64 * SEQUENCE_STEPS[axis]).fract();
            (2.0 * fraction - 1.0) * REGION_RADII[axis]
        });
        let location = Location {
            latitude: region.center.latitude + latitude_offset,
            longitude: region.center.longitude + longitude_offset,
        };
        (region, location)
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_round_trip_follows_the_great_circle() {
        let [london, new_york] =
            [(51.5, -0.1), (40.7, -74.0)].map(|(latitude, longitude)| Location {
                latitude,
                longitude,
            });
        // They are 5,570 km apart.
        assert!((85.0..86.0).contains(&london.compute_rtt_ms(new_york)));
        assert!((2.0..2.1).contains(&london.compute_rtt_ms(london)));
    }

    #[test]
    fn each_region_gets_its_share_and_the_first_five_sites_share_none() {
        for region in Region::ALL {
            let count_sites = |site_count| {
                let placements = iter_site_placements().take(site_count);
                placements.filter(|(other, _)| *other == region).count()
            };
            assert_eq!(count_sites(300), 3 * region.site_percent);
            assert!(count_sites(5) <= 1, "{}", region.name);
        }
    }
}
