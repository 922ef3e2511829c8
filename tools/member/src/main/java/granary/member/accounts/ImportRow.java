package granary.member.accounts;

import granary.protocol.transaction.Operation;
import granary.protocol.transaction.Operation.Issue;
import granary.protocol.transaction.Operation.OpenAccount;
import java.util.ArrayList;
import java.util.List;

/** One account to import: the operation that opens it, and the balance to issue to it, in minor units. */
public record ImportRow(OpenAccount opening, long balance) {
    /** Recovers the rows from their {@link #operations}. */
    public static List<ImportRow> in(List<Operation> operations) {
        var rows = new ArrayList<ImportRow>();
        for (Operation operation : operations) {
            rows.add(
                    operation instanceof Issue issue
                            ? new ImportRow(rows.removeLast().opening(), issue.amount())
                            : new ImportRow((OpenAccount) operation, 0));
        }
        return rows;
    }

    public long account() {
        return opening.account();
    }

    /** These operations must share a transaction. An account opens only once, so its balance is issued only once. */
    public List<Operation> operations() {
        return balance == 0 ? List.of(opening) : List.of(opening, new Issue(opening.asset(), account(), balance));
    }
}
