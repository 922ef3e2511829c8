package granary.gateway;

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

    static GatewayData open(GatewayConfig config, Genesis genesis) {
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
        makePrivateFolder(config.data());
        PaymentJournal journal = PaymentJournal.open(config.journal(), genesis);
        try {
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
