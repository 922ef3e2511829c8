package granary.protocol.register;

import granary.protocol.codec.Encodable;
import granary.protocol.codec.MalformedException;
import granary.protocol.codec.Reader;
import granary.protocol.codec.Writer;
import granary.protocol.state.ProvenAccounts;
import granary.protocol.state.Seal;
import java.util.Optional;

/** An account, or that there is none, from wherever it is kept. It needs only the genesis file. */
public sealed interface AccountProof extends Encodable {
    long number();

    Optional<Account> account();

    Seal seal();

    static AccountProof read(Reader in) {
        return switch (in.u8()) {
            case 1 -> new InTable(ProvenAccounts.read(in), Seal.read(in));
            case 2 -> new InRegister(in.i64(), ProvenRecords.read(in), Seal.read(in));
            default -> throw new MalformedException("unknown kind of proof");
        };
    }

    /** One row, which has not moved. */
    record InTable(ProvenAccounts proven, Seal seal) implements AccountProof {
        public InTable {
            MalformedException.require(
                    proven.range().level() == 0
                            && proven.accounts().size() == 1
                            && !proven.accounts().getFirst().hasMoved(),
                    "the proof is not of one row that is still in use");
        }

        @Override
        public long number() {
            return proven.range().first();
        }

        @Override
        public Optional<Account> account() {
            return Optional.of(Account.of(proven.accounts().getFirst()));
        }

        @Override
        public void write(Writer out) {
            out.u8(1).put(proven).put(seal);
        }
    }

    /** A founding account that is not in the register is in the table, so this cannot show that one is missing. */
    record InRegister(long number, ProvenRecords proven, Seal seal) implements AccountProof {
        public InRegister {
            MalformedException.require(
                    number < 0
                            || number >= seal.state().accounts()
                            || proven.find(new RecordKey.OfAccount(number)).isPresent(),
                    "the account is in the table");
        }

        @Override
        public Optional<Account> account() {
            return proven.find(new RecordKey.OfAccount(number)).map(Account.class::cast);
        }

        @Override
        public void write(Writer out) {
            out.u8(2).i64(number).put(proven).put(seal);
        }
    }
}
