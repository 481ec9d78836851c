// Lets only so much work be under way at once.

/**
 * Gives a function that runs work when its turn comes, in the order of asking.
 * @param {number} most
 */
export function inTurns(most) {
  /** @type {((turn?: unknown) => void)[]} */
  const queue = [];
  let free = most;
  /**
   * @template T
   * @param {() => Promise<T>} work
   */
  return async function take(work) {
    if (free > 0) free--;
    else await new Promise((resolve) => queue.push(resolve));
    try {
      return await work();
    } finally {
      const next = queue.shift();
      if (next) next();
      else free++;
    }
  };
}
