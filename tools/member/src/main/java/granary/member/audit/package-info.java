/**
 * The audit, which replays the ledger from ordering and storage alone, checking everything that an executor checks, and
 * compares the roots with what the executors signed. It shares the ledger's rules with them, and nothing else.
 */
@NullMarked
package granary.member.audit;

import org.jspecify.annotations.NullMarked;
