// The rig's ends of the wire. They run in the kernel so that they can outpace what they measure.

#include <linux/bpf.h>
#include <bpf/bpf_helpers.h>

#define MAGIC 0x68636e6562676d68
// Delays are counted by the microsecond at first, and then in coarser steps.
#define FINE_BUCKETS 1000
#define COARSE_US 20
#define DELAY_BUCKETS 2000
#define MAX_STARTS 200000
#define START_LEN 160

struct headers {
    __u8 mac[12];
    __u8 rest_of_link_and_ip[14];
    __u32 from, to;
    __u16 from_port, to_port, len, checksum;
} __attribute__((packed));

// As `load.rs` writes it.
struct stamp {
    __u64 magic;
    __u64 sent_ns;
    // Zero accepts any destination, for a balancer that does not read IDs.
    __u32 to;
    __u16 to_port, len;
} __attribute__((packed));

struct settings {
    // The outer end's interface, and the core whose receive ring generators feed.
    __u32 wire, ring;
    __u32 starts;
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

// The starts of the frames, in the order of sending. Drawing each at random would cost a cache miss.
struct {
    __uint(type, BPF_MAP_TYPE_ARRAY);
    __uint(max_entries, MAX_STARTS);
    __type(key, __u32);
    __type(value, __u8[START_LEN]);
} starts SEC(".maps");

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

// Makes a frame of the right length some client's packet. No two are alike, since a balancer would
// take that for a replay.
static __always_inline int dress(struct xdp_md *context, struct settings *set, int timed)
{
    __u32 first = 0, *count = bpf_map_lookup_elem(&made, &first);
    if (!count)
        return 0;
    __u64 serial = ((__u64)bpf_get_smp_processor_id() << 32) + ++*count;
    __u64 noise = serial * 0x9e3779b97f4a7c15;
    __u32 index = serial % set->starts;
    noise ^= noise >> 32;
    __u64 len = set->stamp_in + sizeof(struct stamp);
    void *start = bpf_map_lookup_elem(&starts, &index);
    if (!start || len > START_LEN)
        return 0;
    bpf_xdp_store_bytes(context, 0, start, len);
    bpf_xdp_store_bytes(context, set->stamp_in - 10, &noise, 8);
    bpf_xdp_store_bytes(context, context->data_end - context->data - 8, &noise, 8);
    if (timed && noise % 16 == 0) {
        __u64 now = bpf_ktime_get_ns();
        bpf_xdp_store_bytes(context, set->stamp_in + 8, &now, 8);
    }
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
    if ((void *)(headers + 1) > end || (void *)(stamp + 1) > end || stamp->magic != MAGIC)
        return XDP_PASS;

    int misrouted = stamp->to && (stamp->to != headers->to || stamp->to_port != headers->to_port);
    if (misrouted || end - (void *)stamp != stamp->len) {
        count->wrong++;
        return XDP_DROP;
    }
    count->right++;
    if (stamp->sent_ns)
        count_delay(count, stamp->sent_ns);
    if (!set->circulate || bpf_xdp_adjust_head(context, set->stamp_out - set->stamp_in))
        return XDP_DROP;
    return dress(context, set, 0) ? XDP_TX : XDP_DROP;
}

char _license[] SEC("license") = "Dual MIT/GPL";
