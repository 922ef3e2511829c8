package granary.custody;

import granary.protocol.crypto.SignerUnavailableException;
import granary.runtime.disk.Folders;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import org.jspecify.annotations.Nullable;
import org.xipki.pkcs11.wrapper.PKCS11Constants;
import org.xipki.pkcs11.wrapper.PKCS11Exception;
import org.xipki.pkcs11.wrapper.PKCS11Module;
import org.xipki.pkcs11.wrapper.StaticLogger;
import org.xipki.pkcs11.wrapper.TokenException;

/**
 * Calls one vendor's native PKCS#11 library, with a timeout and one retry. A process may load the library only once.
 * Native code cannot be interrupted, so the calls run on threads of their own.
 *
 * <p>Vendors differ in which error means what, so every error is handled alike: the library is initialized again, and
 * the call is made once more.
 */
final class Pkcs11Library {
    static final Duration TIMEOUT = Duration.ofSeconds(5);

    /** Each thread has a session of its own, so that a device across a network is kept busy. */
    private static final int THREADS = 8;

    private static final String WRAPPER_FOLDER = "PKCS11_TEMP_DIR";

    private static final Map<Path, Pkcs11Library> LOADED = new ConcurrentHashMap<>();

    static {
        // The wrapper would otherwise write to standard output.
        StaticLogger.setLogger(new Pkcs11Log());
    }

    /** One initialization of the library. Sessions and handles are valid only until the next. */
    static final class Start {
        final PKCS11Module module;

        private Start(PKCS11Module module) {
            this.module = module;
        }
    }

    interface NativeCall<T> {
        T in(Start start) throws TokenException;
    }

    private final Path path;
    private final ThreadPoolExecutor threads = new ThreadPoolExecutor(
            THREADS,
            THREADS,
            0,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            Thread.ofPlatform().daemon().name("pkcs11-", 0).factory());

    /** Calls take the read lock, and a restart of the library takes the write lock. */
    private final ReadWriteLock lock = new ReentrantReadWriteLock();

    private @Nullable PKCS11Module module;
    private volatile @Nullable Start current;
    private boolean ours;

    private Pkcs11Library(Path path) {
        this.path = path;
    }

    static Pkcs11Library at(Path path) {
        try {
            return LOADED.computeIfAbsent(path.toRealPath(), Pkcs11Library::new);
        } catch (IOException e) {
            throw new SignerUnavailableException("there is no PKCS#11 library at " + path, e);
        }
    }

    /** The call may be made twice, and may still be running after this method has timed out. */
    <T> T run(String subject, Duration timeout, NativeCall<T> call) {
        var task = new FutureTask<>(() -> twice(call));
        threads.execute(task);
        try {
            return task.get(timeout.toMillis(), TimeUnit.MILLISECONDS);
        } catch (ExecutionException e) {
            if (e.getCause() instanceof RuntimeException own) {
                throw own;
            }
            Throwable cause = e.getCause() == null ? e : e.getCause();
            throw new SignerUnavailableException(subject + " cannot be used: " + cause.getMessage(), cause);
        } catch (TimeoutException e) {
            throw new SignerUnavailableException(subject + " gave no answer in " + timeout.toSeconds() + " s", e);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new SignerUnavailableException("the wait for " + subject + " was interrupted", e);
        } finally {
            if (!task.isDone()) {
                threads.remove(task);
            }
        }
    }

    private <T> T twice(NativeCall<T> call) throws TokenException, IOException {
        Start tried = current;
        if (tried != null) {
            try {
                return once(call);
            } catch (TokenException e) {
                StaticLogger.info("starting {} again after: {}", path, e.getMessage());
            }
        }
        startAfter(tried);
        return once(call);
    }

    private <T> T once(NativeCall<T> call) throws TokenException {
        lock.readLock().lock();
        try {
            Start start = current;
            if (start == null) {
                throw new TokenException("its library does not start");
            }
            return call.in(start);
        } finally {
            lock.readLock().unlock();
        }
    }

    /** Of several calls that fail together, only the first starts the library again. */
    @SuppressWarnings("ReferenceEquality")
    private void startAfter(@Nullable Start failed) throws TokenException, IOException {
        lock.writeLock().lock();
        try {
            if (current == failed || current == null) {
                current = null;
                module = module == null ? load(path) : module;
                restart(module);
                current = new Start(module);
            }
        } finally {
            lock.writeLock().unlock();
        }
    }

    /**
     * The wrapper copies its own native code to a temporary file, which only an orderly exit deletes. So it is given a
     * folder that is deleted at once, unless the application has chosen one.
     */
    private static synchronized PKCS11Module load(Path library) throws IOException {
        if (System.getProperty(WRAPPER_FOLDER) != null) {
            return PKCS11Module.getInstance(library.toString());
        }
        Path folder = Files.createTempDirectory("granary-pkcs11");
        System.setProperty(WRAPPER_FOLDER, folder.toString());
        try {
            return PKCS11Module.getInstance(library.toString());
        } finally {
            System.clearProperty(WRAPPER_FOLDER);
            deleteIfPossible(folder);
        }
    }

    private static void deleteIfPossible(Path folder) {
        try {
            Folders.delete(folder);
        } catch (IOException _) {
            // Some systems keep a loaded library's file until the process ends.
        }
    }

    /** If the application has initialized the library for its own use, this class must not finalize it. */
    private void restart(PKCS11Module library) throws PKCS11Exception {
        try {
            if (ours) {
                library.finalize(null);
            }
        } catch (PKCS11Exception e) {
            StaticLogger.info("{} did not stop: {}", path, e.getMessage());
        }
        try {
            library.initialize();
            ours = true;
        } catch (PKCS11Exception e) {
            if (e.getErrorCode() != PKCS11Constants.CKR_CRYPTOKI_ALREADY_INITIALIZED) {
                throw e;
            }
        }
    }
}
