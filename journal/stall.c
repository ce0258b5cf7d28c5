// stall MAX_MS GAP_MS CMD...: runs CMD, and holds up its descendants at random, as a busy host does.
#define _GNU_SOURCE
#include <dirent.h>
#include <math.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/prctl.h>
#include <sys/ptrace.h>
#include <sys/wait.h>
#include <unistd.h>
static int pids[4096], n; static char names[4096][20];
static int tasks(int pid, int *out) {
    char path[64]; int count = 0; sprintf(path, "/proc/%d/task", pid);
    DIR *dir = opendir(path); if (!dir) return 0;
    for (struct dirent *it; (it = readdir(dir)) && count < 256;) if (atoi(it->d_name)) out[count++] = atoi(it->d_name);
    closedir(dir); return count;
}
static void walk(int pid, int depth) {
    char path[64]; int own[256], child; FILE *file;
    sprintf(path, "/proc/%d/comm", pid);
    if (n == 4096 || !(file = fopen(path, "r"))) return;
    names[n][0] = 0; fscanf(file, "%19s", names[n]); fclose(file);
    int spawns = strcmp(names[n], "homing") || depth < 2 || 1;
    if (strcmp(names[n], "sleep") && strcmp(names[n], "unshare") && strcmp(names[n], "timeout")) pids[n++] = pid;
    for (int i = spawns ? tasks(pid, own) : 0; i--;) {
        sprintf(path, "/proc/%d/task/%d/children", pid, own[i]);
        if (!(file = fopen(path, "r"))) continue;
        while (fscanf(file, "%d", &child) == 1) walk(child, depth + 1);
        fclose(file);
    }
}
static int pick(void) { // A server of many processes counts as one, but each node of ours counts.
    double sum = 0; int chosen = 0;
    for (int i = 0; i < n; i++) {
        int same = 0; for (int j = 0; j < n; j++) same += !strcmp(names[i], names[j]);
        double weight = 1 / (strncmp(names[i], "postgres", 8) && strncmp(names[i], "chrom", 5) ? sqrt(same) : same);
        if (drand48() * (sum += weight) < weight) chosen = pids[i];
    }
    return chosen;
}
static void hold(int pid, double ms) { // Its own process, whose exit lets every thread go.
    int helper = fork();
    if (!helper) {
        int own[256], count = tasks(pid, own), status, tid, some = drand48() < 0.4;
        for (int i = 0; i < count; i++)
            if ((!some || drand48() < 0.5) && !ptrace(PTRACE_SEIZE, own[i], 0, 0)) ptrace(PTRACE_INTERRUPT, own[i], 0, 0);
        usleep(ms * 1000);
        while ((tid = waitpid(-1, &status, __WALL | WNOHANG)) > 0)
            if (WIFSTOPPED(status)) ptrace(PTRACE_DETACH, tid, 0, status >> 16 ? 0 : WSTOPSIG(status));
        _exit(0);
    }
    waitpid(helper, 0, 0); drand48();
}
int main(int argc, char **argv) {
    double most = atof(argv[1]), gap = atof(argv[2]); int status, me = getpid(), root = fork();
    if (!root) { prctl(PR_SET_PDEATHSIG, SIGKILL); execvp(argv[3], argv + 3); return 127; }
    for (int i = 0; i < 2; i++) if (!fork()) {
        prctl(PR_SET_PDEATHSIG, SIGKILL); srand48(getpid());
        while (getppid() == me) {
            usleep(-log(1 - drand48()) * gap * 1000);
            n = 0; walk(root, 0);
            if (n && getppid() == me) hold(pick(), 10 * pow(most / 10, drand48()));
        }
        _exit(0);
    }
    waitpid(root, &status, 0);
    return WIFEXITED(status) ? WEXITSTATUS(status) : 1;
}
