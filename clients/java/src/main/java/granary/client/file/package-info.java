/**
 * The files that people keep and hand each other: receipts, payments, statements and evidence. Anybody can check one
 * with the genesis file alone. Only the proof in it is trusted: every other field is written again from the proof, and
 * must come out the same ({@code ProofJson}).
 */
@NullMarked
package granary.client.file;

import org.jspecify.annotations.NullMarked;
