/**
 * The steps by which members change a running network. A {@code TermsChange} gives the next terms, an {@code AmendmentDraft} carries
 * them from signer to signer, and a {@code CharterSummary} tells each signer what they change.
 */
@NullMarked
package granary.member.charter;

import org.jspecify.annotations.NullMarked;
