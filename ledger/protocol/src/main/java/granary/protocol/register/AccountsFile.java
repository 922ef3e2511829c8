package granary.protocol.register;

import granary.protocol.genesis.Genesis;
import granary.protocol.genesis.GenesisFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Reads and writes the file of founding accounts, which lies beside a genesis file. */
public final class AccountsFile {
    private AccountsFile() {}

    /** Reads the file, and checks it against the hash in genesis. */
    public static OpeningAccounts readBeside(Genesis genesis, Path genesisFile) {
        return new OpeningAccounts(GenesisFile.readPinnedAccounts(genesis, genesisFile));
    }

    public static void writeBeside(OpeningAccounts accounts, Path genesisFile) throws IOException {
        Files.write(GenesisFile.accountsBeside(genesisFile), accounts.packed().array());
    }
}
