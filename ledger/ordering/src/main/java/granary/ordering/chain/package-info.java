/**
 * The blocks and certificates that an orderer has stored. The {@code BlockTree} applies the rule for parents to the
 * {@code PendingBlocks} and the {@code CertificateStore}, and moves finalized blocks into the {@code FinalizedChain}.
 */
@NullMarked
package granary.ordering.chain;

import org.jspecify.annotations.NullMarked;
