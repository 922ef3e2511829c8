package granary.gateway;

import granary.client.journal.MachineMemory;
import granary.client.journal.NeverPaidFile;
import granary.client.journal.PaymentJournal;
import granary.gateway.access.Authenticator;
import granary.protocol.genesis.Genesis;
import granary.runtime.KeyFile;
import granary.runtime.SetupException;
import granary.runtime.disk.Folders;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The gateway's persistent data, its journal and its tokens, which are created and deleted together. An empty new
 * journal would sign a retry as a new payment, so a token is used only with the journal that it was made for.
 */
record GatewayData(PaymentJournal journal, Authenticator authenticator) {
    private static final Logger LOG = LoggerFactory.getLogger(GatewayData.class);

    /**
     * A folder with no journal may have gone back to before its first, whose secret is then gone, so that no recovery
     * could tell what it paid from another gateway's payments. A journal is therefore created only on the operator's word.
     */
    static GatewayData open(GatewayConfig config, Genesis genesis) {
        return open(config, genesis, config.neverPaid().vouchesFor(NeverPaidFile.Use.JOURNAL_OF_KEYS));
    }

    static GatewayData open(GatewayConfig config, Genesis genesis, boolean mayCreate) {
        boolean hasTokens =
                Files.exists(config.tokenFile()) || Files.exists(config.tokens().folder());
        if (hasTokens && !PaymentJournal.exists(config.journal())) {
            throw new SetupException(
                    ("the journal %s is missing, so a retry could pay twice. Follow 'A lost journal' in"
                                    + " docs/gateway.md, which ends with deleting %s and %s")
                            .formatted(
                                    config.journal(),
                                    config.tokenFile(),
                                    config.tokens().folder()));
        }
        if (!mayCreate && !PaymentJournal.exists(config.journal())) {
            throw new SetupException(
                    ("there is no journal in %s. If a gateway has ever run from this folder, as before a restore, a retry"
                                    + " could pay twice, so follow 'A lost journal' in docs/gateway.md. If none has, run:"
                                    + " granary gateway new-journal --dir %s")
                            .formatted(
                                    config.journal(),
                                    config.neverPaid().dir().normalize().toAbsolutePath()));
        }
        makePrivateFolder(config.data());
        var chosen = new ChosenJournal(config.revocations(), genesis.network(), MachineMemory.LOCAL);
        if (!PaymentJournal.exists(config.journal())) {
            chosen.expectSuccessor();
        }
        PaymentJournal journal = PaymentJournal.open(config.journal(), genesis);
        try {
            chosen.require(journal, config.journal());
            spendWord(config);
            config.tokens().repeatForgottenRevocations();
            if (Files.notExists(config.tokenFile())) {
                createToken(config);
            } else if (!config.tokens().keepOperators(KeyFile.read(config.tokenFile()))) {
                LOG.warn(
                        "the operator's token in {} was restored or edited, and may be one that had been given up. It"
                                + " is replaced, so read that file again",
                        config.tokenFile());
                createToken(config);
            }
            return new GatewayData(
                    journal,
                    new Authenticator(KeyFile.read(config.tokenFile()), config.tokens(), config.withoutToken()));
        } catch (RuntimeException e) {
            journal.close();
            throw e;
        }
    }

    private static void spendWord(GatewayConfig config) {
        try {
            config.neverPaid().spendOn(NeverPaidFile.Use.JOURNAL_OF_KEYS);
        } catch (IOException e) {
            throw new SetupException("cannot use up the word that the folder is new: " + e, e);
        }
    }

    private static void makePrivateFolder(Path folder) {
        try {
            if (Files.notExists(folder)) {
                Files.createDirectory(
                        folder, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
                Folders.sync(folder.resolve(".."));
            }
        } catch (IOException e) {
            throw new SetupException("cannot make the folder " + folder + ": " + e, e);
        }
    }

    private static void createToken(GatewayConfig config) {
        Path file = config.tokenFile();
        byte[] secret = KeyFile.newSecret();
        config.tokens().replaceOperators(secret);
        Path draft = file.resolveSibling("token.new");
        try {
            Files.deleteIfExists(draft);
            KeyFile.create(draft, secret);
            Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
            Folders.sync(file.resolveSibling("."));
        } catch (IOException e) {
            throw new SetupException("cannot write " + file + ": " + e, e);
        }
    }
}
