/*
 * SoftHSM's own library, behind the faults that a real device has. Each lasts while a file of its name is in FOLDER.
 * Compile it with -DFOLDER='"..."' and -DSOFTHSM='"..."'.
 */
#include <dlfcn.h>
#include <fcntl.h>
#include <p11-kit/pkcs11.h>
#include <stdlib.h>
#include <unistd.h>

#define IS(fault) (access(FOLDER "/" fault, F_OK) == 0)

static CK_FUNCTION_LIST *real;
static CK_FUNCTION_LIST faulty;

/* As with many makers' libraries, a device that has been away stays lost until the library is started again. */
static _Atomic int lost;

static int is_lost(void) {
    while (IS("stalled")) usleep(5000);
    /* The flag is set before the file goes, so that every thread sees one or the other. */
    if (IS("unplugged") || IS("restarted")) {
        lost = 1;
        unlink(FOLDER "/restarted");
    }
    return lost;
}

/* The one call that takes this file away never returns. */
static void stick_at(const char *file) {
    if (unlink(file) == 0) for (;;) pause();
}

/* Adds a byte to the file. */
static int count_in(const char *file) {
    int tally = open(file, O_WRONLY | O_CREAT | O_APPEND, 0600);
    return write(tally, ".", 1) == 1 && close(tally) == 0;
}

static CK_RV initialize(void *arguments) {
    if (!count_in(FOLDER "/starts")) return CKR_GENERAL_ERROR;
    while (IS("slow_start")) usleep(5000);
    setenv("SOFTHSM2_CONF", FOLDER "/softhsm2.conf", 1);
    lost = 0;
    return real->C_Initialize(arguments);
}

static CK_RV list_slots(CK_BBOOL present, CK_SLOT_ID *slots, CK_ULONG *count) {
    if (!is_lost()) return real->C_GetSlotList(present, slots, count);
    *count = 0;
    return CKR_OK;
}

static CK_RV login(CK_SESSION_HANDLE session, CK_USER_TYPE user, CK_UTF8CHAR *pin, CK_ULONG length) {
    if (!count_in(FOLDER "/logins")) return CKR_GENERAL_ERROR;
    while (IS("slow_login")) usleep(5000);
    return IS("locked") ? CKR_PIN_LOCKED : real->C_Login(session, user, pin, length);
}

static CK_RV begin_signing(CK_SESSION_HANDLE session, CK_MECHANISM *mechanism, CK_OBJECT_HANDLE key) {
    return is_lost() ? CKR_DEVICE_REMOVED : real->C_SignInit(session, mechanism, key);
}

static CK_RV sign(CK_SESSION_HANDLE session, CK_BYTE *data, CK_ULONG length, CK_BYTE *signature, CK_ULONG *size) {
    stick_at(FOLDER "/stuck-sign");
    if (is_lost()) return CKR_DEVICE_REMOVED;
    if (IS("locked")) return CKR_USER_NOT_LOGGED_IN;
    CK_RV result = real->C_Sign(session, data, length, signature, size);
    if (result == CKR_OK && signature != NULL) {
        if (IS("corrupting")) signature[40] ^= 1;
        if (IS("distant")) usleep(2000);
    }
    return result;
}

CK_RV C_GetFunctionList(CK_FUNCTION_LIST **list) {
    void *library = dlopen(SOFTHSM, RTLD_NOW);
    if (library == NULL || ((CK_C_GetFunctionList) dlsym(library, "C_GetFunctionList"))(&real) != CKR_OK) {
        return CKR_GENERAL_ERROR;
    }
    faulty = *real;
    faulty.C_Initialize = initialize;
    faulty.C_GetSlotList = list_slots;
    faulty.C_Login = login;
    faulty.C_SignInit = begin_signing;
    faulty.C_Sign = sign;
    *list = &faulty;
    return CKR_OK;
}
