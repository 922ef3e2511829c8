import { fromUtf8, toHex } from '../codec/bytes.ts';

// Other scripts are escaped whole: some run from right to left and swap the numbers around them, and some have blanks.
const HARMLESS = /^(?:[ -~€£¥]|(?=\p{L})[\p{sc=Latin}\p{sc=Greek}\p{sc=Cyrillic}\p{sc=Han}\p{sc=Hira}\p{sc=Kana}])$/u;

/** Text that somebody else wrote, in a form that cannot move a cursor, hide itself or reorder what stands beside it. */
export function safeText(text: string): string {
  return Array.from(text, (character) => {
    if (character === '\\') return '\\\\';
    return HARMLESS.test(character) ? character : `\\u{${character.codePointAt(0)?.toString(16)}}`;
  }).join('');
}

/** In hexadecimal, unless it is UTF-8. */
export function safeMemo(memo: Uint8Array): string {
  const text = fromUtf8(memo);
  return text === undefined ? `\\x{${toHex(memo)}}` : safeText(text);
}
