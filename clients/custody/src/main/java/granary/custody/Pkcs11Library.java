package granary.custody;

import granary.protocol.crypto.SignerUnavailableException;
import granary.runtime.disk.Folders;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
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
 * the call is made once more. A call may never return, so one that is long overdue loses its place, and no restart waits for it.
 */
final class Pkcs11Library {
    static final Duration TIMEOUT = Duration.ofSeconds(5);

    /** So many calls run at once, so that a device across a network is kept busy. */
    private static final int PLACES = 8;

    /** This bounds the threads that overdue calls keep. */
    private static final int MAX_THREADS = 512;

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
            0,
            MAX_THREADS,
            1,
            TimeUnit.MINUTES,
            new SynchronousQueue<>(),
            Thread.ofPlatform().daemon().name("pkcs11-", 0).factory());

    /** A call takes one, and a restart of the library takes all. */
    private final LapsingPermits places = new LapsingPermits(PLACES);

    private final AtomicInteger running = new AtomicInteger();
    private final AtomicBoolean starting = new AtomicBoolean();
    private volatile @Nullable PKCS11Module module;
    private volatile @Nullable Start current;
    private volatile boolean ours;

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
        try {
            return twice(call, timeout);
        } catch (ExecutionException e) {
            if (e.getCause() instanceof RuntimeException own) {
                throw own;
            }
            Throwable cause = e.getCause() == null ? e : e.getCause();
            throw new SignerUnavailableException(subject + " cannot be used: " + cause.getMessage(), cause);
        } catch (TimeoutException | RejectedExecutionException e) {
            throw new SignerUnavailableException(subject + " gave no answer in " + timeout.toSeconds() + " s", e);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new SignerUnavailableException("the wait for " + subject + " was interrupted", e);
        }
    }

    private <T> T twice(NativeCall<T> call, Duration timeout)
            throws ExecutionException, InterruptedException, TimeoutException {
        long beganNanos = System.nanoTime();
        Start tried = current;
        if (tried != null) {
            try {
                return onThread(1, timeout, beganNanos, () -> once(call));
            } catch (ExecutionException e) {
                if (!(e.getCause() instanceof TokenException)) {
                    throw e;
                }
                StaticLogger.info("starting {} again after: {}", path, e.getMessage());
            }
        }
        var _ = onThread(PLACES, timeout, beganNanos, () -> startAfter(tried));
        return onThread(1, timeout, beganNanos, () -> once(call));
    }

    /** Each call that is stuck makes the next keep its place for longer, so that a long stall uses up the threads slowly. */
    private <T> T onThread(int count, Duration timeout, long beganNanos, Callable<T> step)
            throws ExecutionException, InterruptedException, TimeoutException {
        Runnable giveBack = places.take(
                count,
                timeout.minusNanos(System.nanoTime() - beganNanos),
                timeout.multipliedBy(2).plusSeconds(running.get()));
        return threads.submit(() -> {
                    running.incrementAndGet();
                    try {
                        return step.call();
                    } finally {
                        running.decrementAndGet();
                        giveBack.run();
                    }
                })
                .get(timeout.toNanos() - (System.nanoTime() - beganNanos), TimeUnit.NANOSECONDS);
    }

    private <T> T once(NativeCall<T> call) throws TokenException {
        Start start = current;
        if (start == null) {
            throw new TokenException("its library does not start");
        }
        return call.in(start);
    }

    /** Of several calls that fail together, only the first starts the library again. Returns whether this one did. */
    @SuppressWarnings("ReferenceEquality")
    private boolean startAfter(@Nullable Start failed) throws TokenException, IOException {
        // A start that is overdue has lost its places, but another would undo it.
        if (!starting.compareAndSet(false, true)) {
            throw new TokenException("its library is still starting");
        }
        try {
            if (current != failed && current != null) {
                return false;
            }
            current = null;
            PKCS11Module known = module;
            PKCS11Module loaded = known == null ? load(path) : known;
            module = loaded;
            restart(loaded);
            current = new Start(loaded);
            return true;
        } finally {
            starting.set(false);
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
