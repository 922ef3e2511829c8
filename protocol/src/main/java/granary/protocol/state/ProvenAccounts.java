package granary.protocol.state;

import granary.protocol.codec.Encodable;
import granary.protocol.codec.Reader;
import granary.protocol.codec.Writer;
import granary.protocol.crypto.MerklePath;
import java.util.List;

/** A range's accounts and the path from their subtree to the accounts root. Past the last account, both are empty. */
public record ProvenAccounts(AccountRange range, List<AccountRow> accounts, MerklePath path) implements Encodable {
    public ProvenAccounts {
        accounts = List.copyOf(accounts);
    }

    public static ProvenAccounts read(Reader in) {
        return new ProvenAccounts(AccountRange.read(in), in.each(in.u16(), AccountRow::read), MerklePath.read(in));
    }

    @Override
    public void write(Writer out) {
        out.put(range).u16(accounts.size()).each(accounts).put(path);
    }
}
