package granary.runtime;

import granary.protocol.genesis.ClientId;
import granary.protocol.membership.Directory;
import granary.protocol.membership.DirectoryHost;
import granary.protocol.membership.Roster;
import granary.runtime.disk.DiskFailedException;
import granary.runtime.link.Links;
import java.nio.file.Path;
import java.util.Optional;

/** Keeps the directory of one node or client over all its incarnations, and gives each its {@link DirectoryHost}. */
final class DirectoryStore {
    private final Optional<Path> file;
    private final Links links;
    private volatile Directory stored;

    DirectoryStore(Optional<Path> file, Roster first, Links links) {
        this.links = links;
        this.file = file;
        stored = first.directory();
        links.follow(first);
    }

    DirectoryHost openFor(Incarnation incarnation) {
        return openFor(incarnation, () -> {});
    }

    /** Also runs the action each time that the links have taken up a directory. */
    DirectoryHost openFor(Incarnation incarnation, Runnable followed) {
        return new DirectoryHost() {
            @Override
            public Directory found() {
                return stored;
            }

            // A change of epoch waits for this, so it does not queue behind other tasks.
            @Override
            public void save(Directory directory, Runnable durable) {
                Thread.ofPlatform().daemon().name("directory").start(() -> saveFor(incarnation, directory, durable));
            }

            @Override
            public void follow(Roster roster) {
                links.follow(roster);
                followed.run();
            }
        };
    }

    /** An incarnation that has ended must not put an older directory over its successor's. */
    private synchronized void saveFor(Incarnation incarnation, Directory directory, Runnable durable) {
        incarnation.attempt(() -> {
            file.ifPresent(path -> write(path, directory));
            stored = directory;
            incarnation.execute(durable);
        });
    }

    /** A node halts until it can write, since its fence rests on the file. */
    private void write(Path path, Directory directory) {
        if (links.roster().self() instanceof ClientId) {
            DirectoryFile.writeForClient(path, directory);
            return;
        }
        try {
            DirectoryFile.write(path, directory);
        } catch (SetupException e) {
            throw new DiskFailedException(String.valueOf(e.getMessage()), e);
        }
    }
}
