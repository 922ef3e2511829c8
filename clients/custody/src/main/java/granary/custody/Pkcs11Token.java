package granary.custody;

import static org.xipki.pkcs11.wrapper.PKCS11Constants.CKR_PIN_EXPIRED;
import static org.xipki.pkcs11.wrapper.PKCS11Constants.CKR_PIN_INCORRECT;
import static org.xipki.pkcs11.wrapper.PKCS11Constants.CKR_PIN_INVALID;
import static org.xipki.pkcs11.wrapper.PKCS11Constants.CKR_PIN_LEN_RANGE;
import static org.xipki.pkcs11.wrapper.PKCS11Constants.CKR_PIN_LOCKED;
import static org.xipki.pkcs11.wrapper.PKCS11Constants.CKR_USER_ALREADY_LOGGED_IN;
import static org.xipki.pkcs11.wrapper.PKCS11Constants.CKU_USER;

import granary.custody.Pkcs11Library.Start;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;
import org.xipki.pkcs11.wrapper.PKCS11Exception;
import org.xipki.pkcs11.wrapper.Session;
import org.xipki.pkcs11.wrapper.Slot;
import org.xipki.pkcs11.wrapper.Token;
import org.xipki.pkcs11.wrapper.TokenException;
import org.xipki.pkcs11.wrapper.TokenInfo;

/**
 * One token of an HSM, and this process's sessions with it. A token locks itself after a few wrong PINs, so a PIN that
 * it has rejected is never offered again.
 */
final class Pkcs11Token {
    private static final Map<String, Pkcs11Token> KNOWN = new ConcurrentHashMap<>();

    /** Many URIs can name one token, so what is known of its PINs is kept by what it says of itself. */
    private static final Map<List<String>, Device> DEVICES = new ConcurrentHashMap<>();

    private static final Set<Long> WRONG_PIN = Set.of(CKR_PIN_INCORRECT, CKR_PIN_INVALID, CKR_PIN_LEN_RANGE);

    /** A session in which the user is logged in. Only one call at a time uses it. */
    record Login(Start start, Session session, Map<HsmKey, Long> handles) {}

    private record Device(Lock turn, Set<String> rejected) {}

    interface SessionCall<T> {
        T in(Login login) throws TokenException;
    }

    private final Pkcs11Uri uri;
    private final SecretSource pins;
    private final Queue<Login> idle = new ConcurrentLinkedQueue<>();
    private final Set<String> rejected = ConcurrentHashMap.newKeySet();
    private @Nullable String pin;

    private Pkcs11Token(Pkcs11Uri uri) {
        this.uri = uri;
        pins = SecretSource.pin(uri.pinFile());
    }

    static Pkcs11Token of(Pkcs11Uri uri) {
        return KNOWN.computeIfAbsent(uri.token().toString(), _ -> new Pkcs11Token(uri.token()));
    }

    <T> T use(SessionCall<T> call) {
        String secret = pin();
        return Pkcs11Library.at(uri.module()).run(uri.tokenName(), Pkcs11Library.TIMEOUT, start -> {
            Login kept = idle.poll();
            while (kept != null && !kept.start().equals(start)) {
                kept = idle.poll();
            }
            Login login = kept == null ? open(start, secret, false) : kept;
            try {
                return call.in(login);
            } finally {
                idle.add(login);
            }
        });
    }

    /** Makes the call in a read-write session that lasts only as long as the call. */
    <T> T change(Duration timeout, SessionCall<T> call) {
        String secret = pin();
        return Pkcs11Library.at(uri.module()).run(uri.tokenName(), timeout, start -> {
            Login login = open(start, secret, true);
            T result = call.in(login);
            login.session().closeSession();
            return result;
        });
    }

    /** The PIN is obtained on the caller's thread, since typing it may take longer than the token's timeout. */
    private synchronized String pin() {
        if (pin == null || rejected.contains(pin)) {
            pin = pins.obtain(uri.tokenName());
        }
        requireUntried(pin);
        return pin;
    }

    private void requireUntried(String secret) {
        if (rejected.contains(secret)) {
            throw pins.wrongFor(uri.tokenName());
        }
    }

    private Login open(Start start, String secret, boolean writing) throws TokenException {
        Token token = find(start);
        TokenInfo info = token.getTokenInfo();
        Device device = DEVICES.computeIfAbsent(
                List.of(info.getManufacturerID(), info.getSerialNumber(), info.getLabel()),
                _ -> new Device(new ReentrantLock(true), ConcurrentHashMap.newKeySet()));
        takeTurn(device);
        try {
            Session session = token.openSession(writing);
            try {
                logIn(session, secret, device);
            } catch (KeyLockedException e) {
                session.closeSession();
                throw e;
            }
            return new Login(start, session, new HashMap<>());
        } finally {
            device.turn.unlock();
        }
    }

    /** Threads log in one at a time, or each would spend a try on the same wrong PIN. */
    private static void takeTurn(Device device) throws TokenException {
        try {
            if (device.turn.tryLock(Pkcs11Library.TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)) {
                return;
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
        throw new TokenException("an earlier login has not ended");
    }

    private void logIn(Session session, String secret, Device device) throws PKCS11Exception {
        rejected.addAll(device.rejected);
        requireUntried(secret);
        try {
            session.login(CKU_USER, secret.toCharArray());
        } catch (PKCS11Exception e) {
            long error = e.getErrorCode();
            if (WRONG_PIN.contains(error)) {
                rejected.add(secret);
                device.rejected.add(secret);
                throw pins.wrongFor(uri.tokenName());
            } else if (error == CKR_PIN_LOCKED || error == CKR_PIN_EXPIRED) {
                throw new KeyLockedException("%s is locked (%s). Its security officer must unlock it"
                        .formatted(uri.tokenName(), e.getErrorName()));
            } else if (error != CKR_USER_ALREADY_LOGGED_IN) {
                throw e;
            }
        }
    }

    /** Finds the token by its attributes and never by its slot, whose number may change when the device restarts. */
    private Token find(Start start) throws TokenException {
        var found = new ArrayList<Token>();
        for (Slot slot : start.module.getSlotList(true)) {
            TokenInfo info = slot.getToken().getTokenInfo();
            if (agrees("token", info.getLabel())
                    && agrees("serial", info.getSerialNumber())
                    && agrees("manufacturer", info.getManufacturerID())
                    && agrees("model", info.getModel())) {
                found.add(slot.getToken());
            }
        }
        if (found.size() != 1) {
            throw new TokenException(found.isEmpty() ? "it is not present" : "several have that name. Add its serial");
        }
        return found.getFirst();
    }

    private boolean agrees(String attribute, String actual) {
        return uri.text(attribute).map(actual.strip()::equals).orElse(true);
    }
}
