import { type Layout, mark, u8 } from '../codec/layout.ts';
import { wellFormed } from '../errors.ts';

const BY_BIT = ['consent', 'freeze'] as const;

/**
 * What an asset's issuer may ever do to its holders. With `consent` it decides who may open an account, and who may be paid. With
 * `freeze` it may stop all money into and out of an account, even by a hold.
 */
export type IssuerPowers = readonly (typeof BY_BIT)[number][];

const HasPowers = mark(128);

/** An asset without powers has no bytes for them. */
export const IssuerPowers: Layout<IssuerPowers> = {
  read(input) {
    if (!HasPowers.read(input)) return [];
    const bits = u8.read(input);
    wellFormed(bits > 0 && bits < 1 << BY_BIT.length, 'unknown powers of an issuer');
    return BY_BIT.filter((_, bit) => bits & (1 << bit));
  },
  write(powers, output) {
    wellFormed(
      powers.every((power) => BY_BIT.includes(power)),
      "an issuer's powers can only be consent and freeze",
    );
    const bits = powers.reduce((all, power) => all | (1 << BY_BIT.indexOf(power)), 0);
    HasPowers.write(bits > 0, output);
    if (bits > 0) u8.write(bits, output);
  },
};
