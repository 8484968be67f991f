/** Describes how long ago something happened. */

/** @type {[Intl.RelativeTimeFormatUnit, number][]} */
const AGE_UNITS = [
  ["day", 86_400],
  ["hour", 3600],
  ["minute", 60],
];

/** Returns, for example, "2 hours ago". @param {number} ageSeconds */
export function formatAge(ageSeconds) {
  const [unit, unitSeconds] = AGE_UNITS.find(([, seconds]) => ageSeconds >= seconds) ?? [
    "second",
    1,
  ];
  return new Intl.RelativeTimeFormat("en").format(-Math.floor(ageSeconds / unitSeconds), unit);
}
