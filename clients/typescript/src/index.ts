export { fromBase64, fromHex, type Hex, toBase64, toHex } from './codec/bytes.ts';
export { type Signer, signerFromSeed, verifySignature } from './crypto/ed25519.ts';
export { Draft } from './draft/draft.ts';
export { type DraftSummary, plainWords } from './draft/draft-summary.ts';
export { safeText } from './draft/safe-text.ts';
export { cancelDraft, type DraftOutcome, draftOutcome, submitDraft } from './draft/settling.ts';
export {
  type Fault,
  GatewayLiedError,
  GranaryError,
  MalformedError,
  NoAnswerError,
  type Problem,
  ProofError,
  ReleaseTooOldError,
} from './errors.ts';
export { type FileKind, fileKindOf } from './files/file-kind.ts';
export { type PaymentFile, verifyPaymentFile, writePaymentFile } from './files/payment-file.ts';
export type { FileVerdict } from './files/proof-file.ts';
export { type ReceiptFile, verifyReceiptFile, writeReceiptFile } from './files/receipt-file.ts';
export { type StatementFile, verifyStatementFile, writeStatementFile } from './files/statement-file.ts';
export type { Answer } from './gateway/answer.ts';
export { type ClientOptions, GranaryClient } from './gateway/client.ts';
export type { CallOptions } from './gateway/deadline.ts';
export type { KeyedAnswer, TransferOrder } from './gateway/keyed-transfer.ts';
export type { PageOptions } from './gateway/list-path.ts';
export type { Period } from './gateway/statement-reply.ts';
export { type ClientStore, NO_STORE } from './gateway/store.ts';
export { type AssetId, formatAmount, type Goods, parseAmount } from './ledger/asset.ts';
export type { Claim } from './ledger/claim.ts';
export { type Entry, linkOf } from './ledger/entry.ts';
export type { Epoch } from './ledger/epoch.ts';
export { Genesis } from './ledger/genesis.ts';
export { newTransactionId, type TransactionId, type TransactionKey, windowOf } from './ledger/id.ts';
export type { IssuerPowers } from './ledger/issuer-powers.ts';
export {
  type AccountStatus,
  type Consent,
  type HoldId,
  holdId,
  type Keyring,
  type NetPosition,
  type Operation,
  originOfMember,
} from './ledger/operation.ts';
export { type Account, type Asset, type Hold, type MemberBook, nextAccount } from './ledger/records.ts';
export type { RefusalPlace } from './ledger/refused-step.ts';
export { type Body, type BodyParts, newBody, sign, signAll, Transaction } from './ledger/transaction.ts';
export type { AssetEntry, AssetFeedPage } from './proof/asset-feed.ts';
export type { FeedPage } from './proof/feed.ts';
export type { Listed, ListPage, Selection } from './proof/list.ts';
export {
  type Reading,
  verifyAccount,
  verifyAssetFeedPage,
  verifyFeedPage,
  verifyListPage,
  verifyRecord,
  verifyStatement,
} from './proof/offline.ts';
export type { Outcome, Receipt } from './proof/receipt.ts';
export type { Seal } from './proof/seal.ts';
export type { Position, Statement } from './proof/statement.ts';
