// Tells a socket that has gone silent from one that is only slow.

/** A socket that owes an answer for this many looks at the clock is given up. */
const SILENT_LOOKS = 60;

/** Looks are counted, and not timed, so that a machine which wakes gives its sockets time. */
export class Watch {
  #isOwed = false;
  #looks = 0;
  #isBusy = false;

  asked() {
    this.#isOwed = true;
  }

  /** @param {boolean} isOfMany Whether it was one piece of a long transfer, either way. */
  heard(isOfMany) {
    [this.#isOwed, this.#looks] = [false, 0];
    this.#isBusy ||= isOfMany;
  }

  /**
   * Looks once. A long transfer on one socket can take the whole of a thin line, and excuses the rest.
   * @param {Watch[]} all
   */
  static findsSilence(all) {
    const isBusy = all.some((it) => it.#isBusy);
    for (const it of all)
      [it.#looks, it.#isBusy] = [it.#isOwed && !isBusy ? it.#looks + 1 : 0, false];
    return all.some((it) => it.#looks > SILENT_LOOKS);
  }
}
