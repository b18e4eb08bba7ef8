//! What the name of an S3 Express One Zone directory bucket, `NAME--ZONE--x-s3`, says about it.

use aws_config::Region;

/// The second suffix is that of an access point.
const NAME_SUFFIXES: [&str; 2] = ["--x-s3", "--xa-s3"];

/// Returns the id of the zone, such as `use1-az4`, if `bucket` is a directory bucket.
pub(super) fn find_zone(bucket: &str) -> Option<&str> {
    let name = NAME_SUFFIXES.iter().find_map(|suffix| bucket.strip_suffix(suffix))?;
    // The name becomes one label of a host name.
    let is_label = name.chars().all(|c| matches!(c, 'a'..='z' | '0'..='9' | '-'));
    name.rsplit_once("--").map(|(_, zone)| zone).filter(|zone| is_label && !zone.is_empty())
}

/// Returns the region that `zone` abbreviates. A zonal endpoint of another region does not exist,
/// so no reply could correct it.
pub(super) fn find_region(zone: &str) -> Option<Region> {
    let (area, rest) = zone.split_once('-')?.0.split_at_checked(2)?;
    let (direction, number) = rest.split_at(rest.find(|c: char| c.is_ascii_digit())?);
    let direction = match direction {
        "c" => "central",
        "n" => "north",
        "s" => "south",
        "e" => "east",
        "w" => "west",
        "ne" => "northeast",
        "nw" => "northwest",
        "se" => "southeast",
        "sw" => "southwest",
        _ => return None,
    };
    Some(Region::new(format!("{area}-{direction}-{number}")))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn finds_the_zone_and_the_region_in_a_name() {
        for (bucket, zone, region) in [
            ("a--b--use1-az4--x-s3", Some("use1-az4"), Some("us-east-1")),
            ("a--apne1-az1--xa-s3", Some("apne1-az1"), Some("ap-northeast-1")),
            ("a--usw2-lax1-az1--x-s3", Some("usw2-lax1-az1"), Some("us-west-2")),
            ("a--usgw1-az1--x-s3", Some("usgw1-az1"), None),
            ("a--example.com--x-s3", None, None),
            ("a--x-s3", None, None),
            ("a--use1-az4", None, None),
        ] {
            assert_eq!(find_zone(bucket), zone);
            assert_eq!(zone.and_then(find_region), region.map(Region::new));
        }
    }
}
