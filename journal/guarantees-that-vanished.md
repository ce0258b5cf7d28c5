# Guarantees that vanished from the manual

**The problem.** Shortening the manual for 0.3.0 dropped twelve groups of guarantees that no design had withdrawn. The listing of the promises found them by comparing the pages' history.

**The choice.** Each is back in the manual, with a test. Leaving them out would have shrunk the promises without anyone deciding to. The code still kept all of them that were tried.

| Guarantee | Page | Test |
|---|---|---|
| Forged headers go whatever their punctuation, as do hop-by-hop ones | `gateways.md` | `no_punctuation_forges_a_vouched_header`, `many_headers_pass_and_hop_by_hop_trailers_do_not` |
| A retired secret is worthless, and a replacement only goes forward | `runbook.md` | `nodes_that_hold_a_retired_secret_get_no_traffic_beside_a_quorum`, `a_replacement_only_goes_forward` |
| The memory of updates survives a power cut | `courier.md` | `an_update_is_not_shown_until_its_record_is_synced_and_a_close_before_then_keeps_it` |
| `import` is safe to repeat, names what it cannot read, and exits with 2 | `photo-store.md` | `an_import_keeps_both_photos_of_a_conflict_and_can_be_run_again`, `a_photo_that_cannot_be_reached_fails_a_migration_and_an_import_of_the_rest` |
| A cut-off request ends its connection early | `gateways.md` | `a_cut_off_upload_never_looks_complete` |
| A whole upload is passed on | `gateways.md` | `a_closed_sessions_upload_is_passed_on_though_memory_runs_out` |
| A session holds 29 MiB at most | `gateways.md` | It is 116 streams of 256 KiB. `the_last_stream_flows_while_every_other_is_full_both_ways` fills the two-way ones. |
| A gateway gives up connecting after 5 s | `gateways.md` | `a_service_that_never_answers_is_given_up_long_before_the_kernel_would` is new. It allows 30 s, and fails with no timeout. |
| An idempotent request is retried once | `gateways.md` | `a_request_that_meets_a_kept_connections_close_is_repeated_only_if_that_is_safe` |
| One driver's many uploads delay nobody else | `overload.md` | `a_driver_with_many_uploads_waiting_does_not_keep_a_later_one_behind_them` |
| Vanished phones hold up others for 3 s at most | `overload.md` | `phones_that_vanish_stop_no_upload_and_keep_their_sessions` |
| Renewing a certificate affects no session | `runbook.md` | `a_renewed_certificate_is_loaded_with_no_signal` |
| A node learns everything within a second | `fleet.md` | `restarted_balancers_serve_within_a_second_and_route_their_first_packet` |
| Taking all handshakes needs 50 addresses for each 32 MiB | `threat-model.md` | `fewer_than_fifty_addresses_cannot_take_all_the_handshakes_of_32_mib` is new. It fails once shares and displacement are both taken out. |
| An XDP balancer says what it lacks | `xdp.md` | `where_it_cannot_run_the_error_says_why` |
| A stalled store refuses within 30 s, and an unreadable file is tried every 5 s | `courier.md` | `a_photo_waits_longer_for_a_stalled_store_unless_its_phone_can_go_elsewhere`, `an_unreadable_photo_holds_up_no_other_and_is_sent_once_it_can_be_read` |

**What is not tested.** No test cuts real power. The 5 s between tries of a file is read from the code.
