// swift-tools-version: 6.0
// `run` puts this beside a copy of the package.

import PackageDescription

let libraries = ["Homing", "HomingSample"].map { Target.Dependency.product(name: $0, package: "swift") }
let package = Package(
    name: "Phone", dependencies: [.package(path: "../swift")],
    targets: [.executableTarget(name: "Phone", dependencies: libraries, path: ".")]
)
