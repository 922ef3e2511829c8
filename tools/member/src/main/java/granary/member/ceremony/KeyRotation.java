package granary.member.ceremony;

import granary.client.keys.PaymentSecret;
import granary.custody.KeyFiles;
import granary.custody.KeyProtection;
import granary.protocol.crypto.PublicKey;
import granary.protocol.crypto.Signer;
import granary.protocol.genesis.Epoch;
import granary.protocol.membership.Address;
import granary.protocol.membership.Directory;
import granary.runtime.ClientRuntime;
import granary.runtime.DirectoryFile;
import granary.runtime.DirectorySource;
import granary.runtime.OperatorClient;
import granary.runtime.SetupException;
import granary.runtime.disk.Folders;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;

/** The two steps by which a member's folder gets a new client key.  */
public record KeyRotation(MemberFolder folder) {
    private static final Duration POLL = Duration.ofMillis(100);

    /**
     * Stores the payment secret, and only then makes the next key. Returns its public half. It asks the nodes only if the folder
     * knows of no epoch that named its key.
     *
     * @param chosen if this is none, the next key is protected as the present one is
     */
    public PublicKey begin(KeyProtection chosen, List<Address> contacts, Duration timeout) throws InterruptedException {
        Path file = folder.dir().resolve(PaymentSecret.FILE);
        Epoch known = folder.wasNamedBy(folder.epoch())
                ? folder.epoch()
                : await(folder::wasNamedBy, folder.memberKey(), contacts, timeout)
                        .map(Directory::epoch)
                        .orElse(folder.epoch());
        // A charter may have replaced the key already.
        Epoch lastNamed = known.history().reversed().stream()
                .filter(epoch -> epoch.clients().containsKey(folder.memberKey().publicKey()))
                .findFirst()
                .orElse(known);
        folder.paymentSecret(lastNamed).write(file);
        if (Files.exists(nextKeyFile())) {
            throw new SetupException(
                    "%s has the key %s already. If a charter names it, go on with --finish. Otherwise delete it, since it may have leaked with the present one"
                            .formatted(
                                    nextKeyFile(), KeyFiles.read(nextKeyFile()).publicKey()));
        }
        KeyProtection protection = chosen.equals(KeyProtection.NONE)
                ? KeyFiles.read(folder.clientKeyFile()).protection()
                : chosen;
        return KeyFiles.create(nextKeyFile(), protection).publicKey();
    }

    public boolean leadsTo(PublicKey key) {
        return Files.exists(nextKeyFile())
                && KeyFiles.read(nextKeyFile()).publicKey().equals(key);
    }

    /** Waits until a charter has named the next key, and puts it in the old one's place. Returns that epoch, or nothing if the time ran out. */
    public Optional<Epoch> finish(List<Address> contacts, Duration timeout) throws InterruptedException {
        if (Files.notExists(nextKeyFile())) {
            throw new SetupException("there is no " + nextKeyFile() + ", so no change of key is under way");
        }
        Signer next = KeyFiles.read(nextKeyFile());
        Optional<Directory> newest =
                await(epoch -> epoch.clients().containsKey(next.publicKey()), next, contacts, timeout);
        newest.ifPresent(naming -> replaceKey(
                naming, Objects.requireNonNull(naming.epoch().clients().get(next.publicKey()))));
        return newest.map(Directory::epoch);
    }

    private Optional<Directory> await(Predicate<Epoch> expected, Signer key, List<Address> contacts, Duration timeout)
            throws InterruptedException {
        Instant deadline = Instant.now().plus(timeout);
        try (var runtime = new ClientRuntime(1)) {
            var operator = OperatorClient.connect(
                    runtime,
                    DirectorySource.besideGenesis(folder.genesis(), folder.genesisFile())
                            .withContacts(contacts),
                    key);
            do {
                Directory newest = operator.directory();
                if (expected.test(newest.epoch())) {
                    return Optional.of(newest);
                }
                Thread.sleep(POLL);
            } while (Instant.now().isBefore(deadline));
            return Optional.empty();
        }
    }

    /** The old key may be the only other source of the secret, so it goes only once the stored secret has been checked. */
    private void replaceKey(Directory newest, int member) {
        var _ = PaymentSecret.read(folder.dir().resolve(PaymentSecret.FILE), newest.epoch(), member);
        DirectoryFile.write(DirectoryFile.beside(folder.genesisFile()), newest);
        try {
            Files.move(nextKeyFile(), folder.dir().resolve(MemberFolder.MEMBER_KEY), StandardCopyOption.ATOMIC_MOVE);
            Folders.sync(folder.dir());
        } catch (IOException e) {
            throw new SetupException("cannot replace the key in " + folder.dir() + ": " + e, e);
        }
    }

    private Path nextKeyFile() {
        return folder.dir().resolve("member.next.key");
    }
}
