/** What a file is meant as, genuine or not. */
export type FileKind = 'receipt' | 'payment' | 'statement' | 'draft' | 'evidence' | 'genesis' | 'other';

const FORMAT = /^granary-(receipt|payment|statement|draft|evidence)-\d+$/;

/** Only the file's own fields decide, because anybody can put any words into a reference or a name. */
export function fileKindOf(text: string): FileKind {
  if (isStatementCsv(text)) return 'statement';
  let fields: { format?: unknown; protocol_version?: unknown } | null;
  try {
    fields = JSON.parse(text);
  } catch {
    return 'other';
  }
  if (typeof fields?.format === 'string') return (FORMAT.exec(fields.format)?.[1] as FileKind | undefined) ?? 'other';
  return fields?.protocol_version === undefined ? 'other' : 'genesis';
}

export function isStatementCsv(text: string): boolean {
  return /^\uFEFF?row,/.test(text);
}
