import assert from 'node:assert/strict';
import { test } from 'node:test';

/** A test of an open bug, which passes only while it fails for that reason. The README must list the bug. */
export function knownBug(bug: string, failsWith: RegExp, name: string, shows: () => Promise<void>): void {
  test(`${name} (${bug}, expected to fail)`, () => assert.rejects(shows, failsWith, `${bug} no longer shows`));
}
