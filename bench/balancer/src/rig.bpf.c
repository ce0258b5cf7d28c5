// The rig's ends of the wire. They run in the kernel so that they can outpace what they measure.

#include <linux/bpf.h>
#include <bpf/bpf_helpers.h>

#define MAGIC 0x68636e6562676d68
// Delays are counted by the microsecond at first, and then in coarser steps.
#define FINE_BUCKETS 1000
#define COARSE_US 20
#define DELAY_BUCKETS 2000
#define VARIES_AT 24
#define PART_WORDS 7
#define BUNDLE_MARK 2
#define MOST_IN_A_BUNDLE 10

struct headers {
    __u8 mac[12];
    __u8 rest_of_link_and_ip[14];
    __u32 from, to;
    __u16 from_port, to_port, len, checksum;
} __attribute__((packed));

// `load.rs` writes its last word.
struct stamp {
    __u64 magic;
    __u64 sent_ns;
    // Zero accepts any destination, for a balancer that does not read IDs.
    __u32 to;
    __u16 to_port, len;
} __attribute__((packed));

struct settings {
    // The start of every frame.
    __u64 constant[VARIES_AT / 8];
    // The outer end's interface, and the core whose receive ring generators feed.
    __u32 wire, ring;
    __u32 turns, parts_per_record;
    // Where a frame's last word is.
    __u32 last_at;
    // Where the stamp is in a frame that enters the balancer, and in one that leaves it.
    __u32 stamp_in, stamp_out;
    // Whether a frame that has come out goes in again, as another client's.
    __u32 circulate;
};

struct tally {
    __u64 right, wrong;
    __u64 delays[DELAY_BUCKETS];
};

struct {
    __uint(type, BPF_MAP_TYPE_ARRAY);
    __uint(max_entries, 1);
    __type(key, __u32);
    __type(value, struct settings);
} settings SEC(".maps");

struct {
    __uint(type, BPF_MAP_TYPE_PERCPU_ARRAY);
    __uint(max_entries, 1);
    __type(key, __u32);
    __type(value, struct tally);
} tally SEC(".maps");

// What differs between clients' frames, in the order of sending: a record of one or two parts
// has the words from VARIES_AT on, then the stamp's last. Drawing each at random would cost a cache miss.
struct {
    __uint(type, BPF_MAP_TYPE_ARRAY);
    __uint(max_entries, 1); // The loader sets it.
    __type(key, __u32);
    __type(value, __u64[PART_WORDS]);
} parts SEC(".maps");

// How many frames this core has made.
struct {
    __uint(type, BPF_MAP_TYPE_PERCPU_ARRAY);
    __uint(max_entries, 1);
    __type(key, __u32);
    __type(value, __u32);
} made SEC(".maps");

// The receive ring of the balancer's core, if it has one. A veth's own holds only 256 frames.
struct {
    __uint(type, BPF_MAP_TYPE_CPUMAP);
    __uint(max_entries, 1); // The loader makes it the number of cores.
    __type(key, __u32);
    __type(value, struct bpf_cpumap_val);
} rings SEC(".maps");

static __always_inline void copy(void *to, const __u64 *from, int words)
{
#pragma unroll
    for (int word = 0; word < words; word++)
        ((volatile __u64 *)to)[word] = from[word];
}

// Makes a frame of the right length some client's packet, with no calls, since the looped rig counts
// this against the balancer. No two are alike, since a balancer would take that for a replay.
static __always_inline int dress(struct xdp_md *context, struct settings *set, int timed)
{
    __u32 first = 0, *count = bpf_map_lookup_elem(&made, &first);
    if (!count)
        return 0;
    __u64 serial = ((__u64)bpf_get_smp_processor_id() << 32) + ++*count;
    __u64 noise = serial * 0x9e3779b97f4a7c15;
    noise ^= noise >> 32;
    __u64 now = timed && noise % 16 == 0 ? bpf_ktime_get_ns() : 0;
    __u32 index = serial % set->turns * set->parts_per_record;
    __u64 *part = bpf_map_lookup_elem(&parts, &index);
    void *start = (void *)(long)context->data, *end = (void *)(long)context->data_end;
    if (!part || start + VARIES_AT + 8 * PART_WORDS > end)
        return 0;
    copy(start, set->constant, VARIES_AT / 8);
    copy(start + VARIES_AT, part, PART_WORDS);
    if (set->parts_per_record > 1) {
        index++;
        part = bpf_map_lookup_elem(&parts, &index);
        if (!part || start + VARIES_AT + 16 * PART_WORDS > end)
            return 0;
        copy(start + VARIES_AT + 8 * PART_WORDS, part, PART_WORDS);
    }

    __u64 *sample = start + ((set->stamp_in - 10) & 0xff), *last = start + (set->last_at & 0x7ff);
    __u64 *stamp = (void *)sample + 10;
    if ((void *)(stamp + 3) > end || (void *)(last + 1) > end)
        return 0;
    *sample = *last = noise;
    stamp[0] = MAGIC;
    stamp[1] = now;
    stamp[2] = part[PART_WORDS - 1];
    return 1;
}

static __always_inline struct settings *get_settings(void)
{
    __u32 first = 0;
    return bpf_map_lookup_elem(&settings, &first);
}

// Sends a generator's blank frame to the balancer, in the form that a network card delivers.
SEC("xdp") int inject(struct xdp_md *context)
{
    struct settings *set = get_settings();
    if (!set || !dress(context, set, !set->circulate))
        return XDP_DROP;
    if (bpf_redirect_map(&rings, set->ring, 0) == XDP_REDIRECT)
        return XDP_REDIRECT;
    return bpf_redirect(set->wire, 0);
}

// Takes a frame from the receive ring, on the balancer's core.
SEC("xdp/cpumap") int receive(struct xdp_md *context)
{
    struct settings *set = get_settings();
    return set ? bpf_redirect(set->wire, 0) : XDP_DROP;
}

// Stands in for a balancer that does nothing, to show the rig's own limit and delay.
SEC("xdp") int reflect(struct xdp_md *context)
{
    return XDP_TX;
}

static __always_inline void count_delay(struct tally *count, __u64 sent_ns)
{
    __u64 bucket = (bpf_ktime_get_ns() - sent_ns) / 1000;
    if (bucket >= FINE_BUCKETS)
        bucket = FINE_BUCKETS + (bucket - FINE_BUCKETS) / COARSE_US;
    bucket = bucket < DELAY_BUCKETS ? bucket : DELAY_BUCKETS - 1;
    // The verifier must see the bound on the very value that is used.
    barrier_var(bucket);
    if (bucket < DELAY_BUCKETS)
        count->delays[bucket]++;
}

// `len` is how much of its packet the stamp begins.
static __always_inline int check(struct tally *count, struct headers *headers, struct stamp *stamp, long len)
{
    int misrouted = stamp->to && (stamp->to != headers->to || stamp->to_port != headers->to_port);
    if (stamp->magic != MAGIC || misrouted || len != stamp->len) {
        count->wrong++;
        return 0;
    }
    count->right++;
    if (stamp->sent_ns)
        count_delay(count, stamp->sent_ns);
    return 1;
}

static __always_inline void check_bundle(struct xdp_md *context, struct tally *count, struct headers *headers,
                                         __u32 stamp_at)
{
    __u32 at = sizeof *headers + 2;
    for (int packet = 0; packet < MOST_IN_A_BUNDLE; packet++) {
        struct stamp stamp;
        __u16 len;
        if (bpf_xdp_load_bytes(context, at, &len, sizeof len) || !len)
            return;
        len = __builtin_bswap16(len);
        if (bpf_xdp_load_bytes(context, at + sizeof len + stamp_at, &stamp, sizeof stamp))
            stamp.magic = 0;
        check(count, headers, &stamp, len - stamp_at);
        at += sizeof len + len;
    }
}

// Checks and counts the load. Heartbeats and ARP go on up.
SEC("xdp") int sink(struct xdp_md *context)
{
    __u32 first = 0;
    struct settings *set = get_settings();
    struct tally *count = bpf_map_lookup_elem(&tally, &first);
    void *start = (void *)(long)context->data, *end = (void *)(long)context->data_end;
    if (!set || !count)
        return XDP_PASS;
    struct headers *headers = start;
    struct stamp *stamp = start + (set->stamp_out & 0xff);
    __u8 *payload = (void *)(headers + 1);
    if ((void *)(payload + 1) > end || (void *)(stamp + 1) > end)
        return XDP_PASS;
    if (*payload == BUNDLE_MARK) {
        check_bundle(context, count, headers, set->stamp_out - sizeof *headers);
        return XDP_DROP;
    }
    if (stamp->magic != MAGIC)
        return XDP_PASS;

    if (!check(count, headers, stamp, end - (void *)stamp))
        return XDP_DROP;
    if (!set->circulate || bpf_xdp_adjust_head(context, set->stamp_out - set->stamp_in))
        return XDP_DROP;
    return dress(context, set, 0) ? XDP_TX : XDP_DROP;
}

char _license[] SEC("license") = "Dual MIT/GPL";
