/**
 * Reads ISO 20022 {@code pain.001} messages, and writes {@code pain.002} and {@code camt.053} messages. Nothing here
 * talks to the ledger or stores anything. Prowide's model of the standard gives the structure of all three.
 *
 * <p>A payment file is untrusted, so its size is bounded, it may name no other document, and it must have exactly the
 * standard's structure. A reference comes from whoever paid, so nothing in one may break a statement.
 */
@NullMarked
package granary.backoffice.iso20022;

import org.jspecify.annotations.NullMarked;
