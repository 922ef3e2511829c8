/**
 * Drafting a transaction from a person's request, and collecting the signatures of all its parties.
 *
 * <p>{@link granary.client.trade.OperationJson} reads the request against a {@link granary.client.trade.ProofBundle} of
 * proven accounts, assets and holds. A {@link granary.client.trade.Draft} carries the body and those proofs from signer
 * to signer, and {@link granary.client.trade.DraftSummary} tells each what it is signing.
 *
 * <p>A signer trusts neither the drafter nor whoever signed before. So a draft holds no description, only the body's
 * bytes and proofs. A proof may be old, but what the summary says of amounts rests only on what never changes: an
 * account's asset and member, an asset's goods, scale, issuer and powers, and a hold's terms. Where the meaning of a
 * signature depends on anything else, such as a restriction or a freeze, the words cover every case.
 *
 * <p>Each rule about drafts is in the constructor of {@code Draft}, which a drafter's body and a stranger's file both pass.
 */
@NullMarked
package granary.client.trade;

import org.jspecify.annotations.NullMarked;
