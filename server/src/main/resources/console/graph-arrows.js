/** Routes arrows. One that passed behind a third box would seem to start or end there. */
import { BOX_HEIGHT, BOX_WIDTH, PICTURE_WIDTH } from "./graph-layout.js";

/** @import { Point } from "./graph-layout.js" */

/** Distances of the control point from the straight line, in order of preference. */
const DETOUR_OFFSETS = [50, -50, 100, -100, 150, -150];
/** Keeps the two directions of a link apart. */
const TWO_WAY_OFFSET = 12;
const SAMPLE_COUNT = 24;
const MARGIN = 3;

/**
 * Returns the quadratic curve from the border of one box to that of another which crosses the
 * fewest boxes.
 * @param {Point} source @param {Point} target @param {boolean} isTwoWay @param {Point[]} boxCenters
 */
export function routeArrow(source, target, isTwoWay, boxCenters) {
  const [deltaX, deltaY] = [target.x - source.x, target.y - source.y];
  const obstacles = boxCenters.filter((center) => center !== source && center !== target);
  const candidates = [isTwoWay ? TWO_WAY_OFFSET : 0, ...DETOUR_OFFSETS].map((offset) => {
    const scale = offset / Math.hypot(deltaX, deltaY);
    const control = {
      x: source.x + deltaX / 2 - deltaY * scale,
      y: source.y + deltaY / 2 + deltaX * scale,
    };
    const [start, end] = [source, target].map((center) => findBorderPoint(center, control));
    return { start, control, end, collisionCount: countCollisions(start, control, end, obstacles) };
  });
  return candidates.reduce((best, next) =>
    next.collisionCount < best.collisionCount ? next : best,
  );
}

/** @param {Point} start @param {Point} control @param {Point} end @param {Point[]} obstacles */
function countCollisions(start, control, end, obstacles) {
  let count = 0;
  for (let index = 0; index <= SAMPLE_COUNT; index++) {
    const ratio = index / SAMPLE_COUNT;
    const [x, y] = /** @type {const} */ (["x", "y"]).map(
      (axis) =>
        (1 - ratio) ** 2 * start[axis] +
        2 * ratio * (1 - ratio) * control[axis] +
        ratio ** 2 * end[axis],
    );
    const isInsideBox = obstacles.some(
      (center) =>
        Math.abs(x - center.x) < BOX_WIDTH / 2 + MARGIN &&
        Math.abs(y - center.y) < BOX_HEIGHT / 2 + MARGIN,
    );
    if (isInsideBox || x < 0 || x > PICTURE_WIDTH || y < 0) count++;
  }
  return count;
}

/** Returns where the ray to `outside` leaves the box. @param {Point} center @param {Point} outside */
function findBorderPoint(center, outside) {
  const [deltaX, deltaY] = [outside.x - center.x, outside.y - center.y];
  const scale = Math.min(
    (BOX_WIDTH / 2 + 2) / Math.abs(deltaX),
    (BOX_HEIGHT / 2 + 2) / Math.abs(deltaY),
  );
  return { x: center.x + deltaX * scale, y: center.y + deltaY * scale };
}
