/**
 * A member's assets and accounts as it lists them in CSV files. The ceremony puts them into genesis, and a running
 * ledger imports the same list of accounts.
 */
@NullMarked
package granary.member.accounts;

import org.jspecify.annotations.NullMarked;
